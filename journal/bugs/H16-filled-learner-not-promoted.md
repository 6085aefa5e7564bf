# H16: a filled learner was not made a host in a quiet space

- **Found by** `TestItTakesTwoMembersToExpelAThirdWhoseSpacesThenMove`, which failed about once in 100 runs on busy cores.
- **How it showed.** The space stayed on two hosts and a learner. The learner was current, and the hosts took it for still filling.
- **Cause.** Whether a learner is filled depends on its freshness. A change of freshness alone woke no channel, so the claim went out only with other traffic.
- **Fix.** Being filled is part of the outlook that each step compares, so a change in it is sent.
- **Test.** `TestALearnerTellsEveryHostThatItIsFilledInAQuietSpace`. The first part of the test that found it then passed 484 times of 484 on the same busy cores.
- **Cost.** None.
