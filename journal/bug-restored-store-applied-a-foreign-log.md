# A restored store applied the log of a killed process

**Found by** an independent model tester of the clients.

**Symptom.** A backup was copied over a store whose process had been killed. In 8 of 16 restores the device missed messages with no gap, and
in the others the file was corrupt.

**Cause.** SQLite applies the `-wal` file to whatever database has that name.

**Fix.** Every transaction writes the log's generation, one above the database's, to the `application_id`. `OpenSQLite` compares the two
files first, and deletes a log that is more than one generation away. A first version also deleted a log that was one behind, which an
interrupted checkpoint of a new store produces. Logs of earlier releases have no generation.

**Cost.** One more page in each transaction. Only the writer makes checkpoints, so the log holds a second of writes.

**Test.** `TestRestoredFileIgnoresLogOfLaterState`. `TestLogSurvivesAnInterruptedCheckpoint` covers the logs that must stay.
