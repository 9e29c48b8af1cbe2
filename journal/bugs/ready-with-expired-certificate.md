# A node was ready with an expired certificate, and refused other releases silently

**Found by** models that tested release 0.2.0.

**Symptom.** `/readyz` passed although no client could connect. Nodes of different releases refused each other, and their logs did not say why.

**Cause.** Readiness tested only the shards' leaders, over connections that were already open. A failed handshake was logged at debug level.

**Fix.** Readiness checks both certificates. A refusal that needs an operator is a warning that names both protocol versions. There is no cost.

**Tests.** `TestNodeWithAnExpiredCertificateIsNotReady` in `internal/node`, and `TestPeerOfAnotherReleaseIsLogged` in `internal/peer`.
