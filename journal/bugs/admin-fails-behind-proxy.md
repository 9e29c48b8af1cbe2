# `korvel admin` failed behind any `HTTPS_PROXY`

**Found by** an independent model tester of the connectors.

**Symptom.** Exit code 5 with an http, https or socks5 proxy, through which `korvel device` worked.

**Cause.** The command left proxies to grpc-go, which dropped the TLS server name and ignored the proxy's scheme.

**Fix.** It uses the SDK's dialer, now in `internal/proxydial`. There is no cost.

**Test.** `TestAdminConnectsThroughProxyOfEnvironment` in `cmd/korvel`.
