# `revoke --file` revoked a replacement device

- **Found by** an independent model tester of the connectors.
- **Symptom.** A second run revoked a new device of the same name, if the first run had matched nothing or the file had been corrected.
- **Cause.** The device's age was checked only among several matches, and saving the file made the replacement older than it.
- **Fix.** In a file, a name is refused if several devices have it or its device is newer than the file. The error has the IDs.
- **Cost.** A user whose earlier device of that name was revoked needs the ID in the file.
- **Test.** `TestFileSelectsNewerDeviceOnlyByID`, `TestAdminCommands`, `TestFaultRevokeFileRevokesNewerReplacement`, `TestFaultCorrectedFileRevokesReplacement`.
