# The test of lost segments met a rewritten file

- **Found by** a model developer, in a run of `internal/e2e`.
- **Symptom.** `TestRevocationFinishesWhileSegmentsAreLost` failed with "file exists" while it copied the segments back: in 2 of 48 runs on two shared cores, and 1 of 12 with `-race`.
- **Cause.** The test stops the node as soon as a new file appears, which can be before the state lists that segment. The restarted node rightly writes it again,
  under the same name, and `os.CopyFS` refuses to overwrite.
- **Fix.** The test requires such a file to equal the saved one, and copies the others. Its assertions and timing are unchanged.
- **Cost.** None.
- **Test.** The same test then passed 160 of 160 runs, which met 13 rewritten files.
