# A receipt did not cover an acknowledged entry

- **Found by** CI, as one failure of `TestOnlyAnAuthenticReceiptFences`.
- **Symptom.** Entry 3 was acknowledged with a receipt for position 1, which would not reveal its rollback.
- **Cause.** Only the position that a node had just confirmed was considered. If one node had 3 and the next confirmed 4, neither had a majority at its turn.
- **Fix.** Each confirmation considers the confirmed positions of all nodes.
- **Cost.** A loop over the replicas for each confirmation.
- **Test.** `TestReceiptCoversAMajorityOfDifferentPositions`.
