# A pending Add of a Replacement blocked other members' commits

Found by an independent model tester of revocation.

**Symptom.** One member kept submitting such a change, and a colleague's `RemoveMembers` timed out.

**Cause.** Each carrying commit got a conflict for the unknown Replacement before its edits were examined, so the edit was offered again.

**Fix.** The service refuses that pending change when it arrives.

**Cost.** One more check of each pending change, not measured.

**Test.** `TestPendingChangeCannotAddAReplacement`.
