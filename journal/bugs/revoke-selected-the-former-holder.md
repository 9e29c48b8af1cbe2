# `korvel admin revoke` selected the former holder of an address

- **Found by** an independent model tester of the connectors.
- **Symptom.** It printed "done, sealed" for a deactivated former holder's laptop, while the new holder's stolen one read on. `deactivate` reported success likewise.
- **Cause.** The address was also the former holder's user ID, and an exact ID always meant its own account.
- **Fix.** `CheckNoOtherHolder` refuses an ID that has become another user's name, and lists both accounts (`internal/account/organization.go`).
- **Cost.** A script must append `#1` to select the former holder.
- **Test.** `TestHelpDeskRefusesTheReusedAddressOfARenamedUser`, `TestFaultRevokeByReusedNameReportsDone`, `TestFaultDeactivateByReusedNameReportsSuccess`.
