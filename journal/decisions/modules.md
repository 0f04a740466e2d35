# Two modules below the planned ten

**Problem.** `crypto` and `tlog` were planned without a shared dependency, but both hash canonical encodings. `board` and
`client` had none either, but both need mutual TLS on the manifest's keys.

| Option, considered on paper | Outcome |
| --- | --- |
| A codec in each of `crypto` and `tlog`, TLS set-up in each of `board` and `client` | Two copies of the code whose strictness every signature relies on |
| `crypto` depends on `tlog`, `client` on `board` | Proofs would import log types, and every voter's client would carry RocksDB |
| Protocol Buffers or CBOR | Their decoders accept several encodings of a value, so each decode would need a re-encode and a comparison |
| Small `common` and `transport` modules | Chosen |
