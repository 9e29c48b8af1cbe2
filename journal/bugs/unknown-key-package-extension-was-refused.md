# A KeyPackage with an unknown extension was refused

- **Found by** a model that ran the MLS working group's passive client vectors.
- **Symptom.** Other implementations' commits failed if they added a KeyPackage with a GREASE or unknown extension.
- **Cause.** `validateKeyPackage` required each extension to be in the leaf's capabilities.
- **Fix.** It ignores unknown extensions (`mls/key_package.go`).
- **Cost.** None.
- **Test.** The case "GREASE extension" of `TestVerifyKeyPackage`. No rerun of the original vectors is recorded.
