# A suspected crash window after the origin file's deletion

- **Found by** a model, by reading.
- **Symptom.** None was seen.
- **Suspected cause.** `finishImport` deletes `restored.json` before the replicas' states are durable.
- **Result.** Not reproduced, and nothing changed. The topology is durable before that deletion, so the directory cannot pass for a new one. The imported
  shards carry their own origin, which selects the [interrupted start](interrupted-first-start-loses-a-restore.md).
- **Experiment.** `TestRestoredClusterFormsAfterAnInterruptedFirstStart` passed 3 of 3 runs with the topology stored and the file deleted on all three nodes.
- **Cost.** None: nothing changed.
