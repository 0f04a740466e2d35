# Non-ASCII characters in a URL's path

**Found by** a tester (model): `audit http://HOST/märz` failed with "manifest.json: status 404", while `./verify` read the same URL.

**Cause.** `java.net.URI` allows non-ASCII characters, and `getRawPath` returns them as typed. Netty then sent one byte for each. `page verify`
had the same mistake in its path and query.

**Fix.** `HttpEndpoint` percent-encodes the UTF-8 of every non-ASCII character in each request's target. `URI.toASCIIString` was rejected: it
normalizes to NFC, which browsers do not, and so would name another directory than a decomposed name does.

**Cost.** None. **Test.** `RequestTargetTest`: four of its five cases failed before.
