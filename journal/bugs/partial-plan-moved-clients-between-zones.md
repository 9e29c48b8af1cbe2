# Gateways that entered the plan one by one left the zones uneven

- **Found by** a model developer, in runs of `zone-loss-small.toml` that were still slow after [the fix of the queues](full-gateway-starved-light-connections.md).
- **Symptom.** With every client at a home, the two gateways of a zone had 116 and 275 sessions. The fuller one stayed at its cap.
- **Cause.** A gateway enters the plan with its first session, and six did so within seconds. The plans between had four or five, so a tier spanned two zones.
  Clients followed it to the other zone, and kept that zone under the complete plan. The same hash then sent them all to one gateway there.
- **Wrong guesses.** A skewed hash, and clients that could not move. Logging each plan showed the cause.
- **Fix.** The report of an unknown gateway restarts the 4 s for which a new leader already waits.
- **Cost.** A change of the plan can come 4 s later, and the simulator's set-up with home gateways takes 2 s longer.
- **Open.** Gateways that are added minutes apart still make the tiers span zones meanwhile, and the clients that move then do not return.
- **Test.** `TestGatewaysThatStartTogetherEnterThePlanTogether`.
