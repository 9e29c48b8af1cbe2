# A repeated `SendWithKey` waited for the whole queue again

- **Found by** a model developer, who logged the requests of each slow call in `zone-loss-small.toml`.
- **Symptom.** The slowest send took 28 to 44 s, of a limit of 60 s, while the probe's took at most 21 s.
- **Cause.** The device had reconnected up to three times, and the application repeated the call each time. Each call reported an age of zero, so it joined the end of the gateway's queue.
- **Fix.** The device keeps the start time of a failed keyed call in memory for a minute. With a near deadline it reports a lower age, because a gateway drops old requests earlier.
- **Failed attempt.** Deriving the age from the stored entry's expiry passed its unit test and changed nothing. The retention clock is too coarse, and is read again at each authentication.
- **Cost.** A map entry and a timer for each failed keyed call.
- **Test.** `TestRepeatedSendWithKeyReportsTheAgeOfItsFirstCall`.
