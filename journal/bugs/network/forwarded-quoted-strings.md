# A client chose its address through a quoted string in `Forwarded`

**Found by** a tester (model), behind nginx with `host="$host"`: one client with `Host: a,for=10.N.0.1` held 60 permits instead of 16.

**Cause.** The header was split at commas and semicolons inside quoted strings too.

**Fix.** Both splits skip quoted strings. They scan from the end, since the start of the header is the client's, and can have an unclosed quote.

**Failed.** At first, an unpaired quote in `host` made the value of `for` run past its semicolon, so each proxy connection counted as a client. A second tester (model) found that.

**Cost.** None. A proxy that copies a quote without escaping it writes a valid header with the client's values, which no reader can detect.

**Test.** `TrustedProxiesTest#clientIsTheLastUntrustedHop`.

**Open.** An unescaped quote also hides a `for` that follows `by`. Parsing that case would not help, since the same client can forge a valid hop.
`TrustedProxiesTest#ignoresAnUnescapedQuoteInHost` shows the first, and is expected to fail.
