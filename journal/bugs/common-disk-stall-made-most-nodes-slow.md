# A stall of a shared disk made four of six nodes slow

- **Found by** a model developer, in two runs of `zone-loss-small.toml` during which other work raised every sync from 1 to 110 ms for 10 s.
- **Symptom.** Four and two nodes gave up their leaderships for 30 s, which overloaded the links of the others. One send failed after 60 s, and a delivery of the probe took 58 s.
- **Cause.** A node compares its latest speed with the smoothed speeds of its peers. After a fiftyfold fall, those stay over three times as high for the 3 s that a verdict needs.
- **Fix.** A busy resource reports at most twice its latest speed.
- **Cost.** One slow interval of a healthy peer lowers its report for a few checks, which can delay a right verdict by as many.
- **Test.** `TestCommonSlowdownMakesNoNodeSlow`. Two later runs met a similar stall, and no node became slow.
