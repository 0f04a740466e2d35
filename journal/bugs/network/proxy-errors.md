# nginx's own errors were unreadable for the page

**Found by** a tester (model), by reading; `NginxTest#letsBrowsersReadItsOwnErrors` then showed it in nginx.

**Cause.** Its 413, 502, 503 and 504 were HTML without the CORS header, which a browser reports as a network failure. With every replica
down behind its proxy, the page would blame the voter's connection.

**Fix.** The supplied configuration answers them in the API's form. A dead replica stays a 502, because clients retry a 503 for 30 s.

**Failed.** A location with its own headers inherits none, so the first version lost HSTS, as a second tester (model) found. It also passed on 504.

**Cost.** Operators must install the new configuration.

## Requests that nginx cannot parse

A tester (model) then got HTML for 414 and for large headers. The configuration had no error page for 400, 405, 497, 500, 501 or 505 either.
These now share one location, which is not a named one because nginx may have no URI yet. `NginxTest#refusesInvalidRequestsWithTheErrorsOfTheApi` failed before.
Over HTTP/2, nginx closes the connection for an oversized field, without consulting an error page.

## Failed preconditions

nginx evaluates `If-Match` itself for a cached response, and had no error page for 412, as `NginxTest#letsBrowsersReadAFailedPrecondition` showed. That status now uses the shared location.
