# A slow provider failed every sign-in

**Found by** an independent model tester of the clients.

**Symptom.** With a provider that needed 2.2 s for each request, no token was verified.

**Cause.** Discovery and the key set shared one timeout of 4 s.

**Fix.** Each has its own.

**Cost.** A failing download can take 8 s.

**Test.** `TestSlowDiscoveryLeavesTimeForTheKeySet`.
