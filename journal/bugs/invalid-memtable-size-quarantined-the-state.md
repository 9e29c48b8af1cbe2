# An invalid memtable size quarantined an intact state

**Found by** an independent model tester of the operator's tools. 0.2.0 has it too.

**Symptom.** One start with `storage.memtable_bytes` of 4 GiB moved `state/` aside on every node, and no shard returned with the previous configuration. A value of 64 panicked.

**Cause.** The inspection at start takes every failure of `pebble.Open` for corruption, except the operating system's refusals. That included Pebble's validation of its options.

**Fix.** The options are validated before the inspection, and the configuration bounds the key.

**Cost.** A size below 256 KiB is refused.

**Tests.** `TestInvalidStorageOptionQuarantinesNothing` and `TestConfigErrorsNameTheCause`.
