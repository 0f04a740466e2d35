# nginx's own errors were unreadable for the page

**Found by** a tester (model), by reading; `NginxTest#letsBrowsersReadItsOwnErrors` then showed it in nginx.

**Cause.** Its 413, 502, 503 and 504 were HTML without the CORS header, which a browser reports as a network failure. With every replica
down behind its proxy, the page would blame the voter's connection.

**Fix.** The supplied configuration answers them in the API's form. A dead replica stays a 502, because clients retry a 503 for 30 s.

**Failed.** A location with its own headers inherits none, so the first version lost HSTS, as a second tester (model) found. It also passed on 504.

**Cost.** Operators must install the new configuration.
