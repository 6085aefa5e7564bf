# A late edit counted because a guess at a clock was taken for a bound

- **Found by** the fault schedules, and traced by a model that audited the tests.
- **How it showed.** In schedules 630524 and 631340, an edit from under 0.2 s after a confirmed removal counted. The error grew with the time since clocks were compared.
- **Cause.** A date is safe if one comparison from before it and one from after it both put it first. That failed in four ways.
  1. A reading counted on a slow clock going on losing, so both could err the same way.
  2. A device's date was checked against the hosts' offsets, which show nothing of that device's drift.
  3. The author's copy was checked against her clock, which is not the saver's.
  4. Delay was taken to be the same both ways.
- **Fix.** A reading counts on no loss and allows for all the delay being one way. A device's date needs its own later word, or a lead beyond the worst drift. The author's copy allows for the fastest steady gain that the saver's comparisons do not rule out.
  A judge takes that allowance off again if the saver is a host whose clock it has compared since. A date gives only its largest allowance, so this can take off too much for one voter. The offsets and the author's claim must then both put the write first.
- **What failed.** Giving every date that allowance is simpler. It disputed 61 of 9,059 saved writes on seeds 700001 to 700096, against 54, and two of those the peers could have ordered.
- **Test.** `TestNoSteadyDriftOrUnevenPathMakesALateWriteEarly` signs 1 ms after the votes in 100,000 stories. `TestSchedulesThatEndedInAWrongVerdict` plays the two schedules.
- **Schedule 1277** was the simulation's fault. Switching drift on made running clocks jump, one of them 1.2 s back in the middle of a question. No process's clock can do that. Drift now begins without a jump.
- **Cost.** Disputes of saved writes rose from 45 to 54 on those seeds.
- **What is assumed.** A clock's rate does not swing between two comparisons. One that drifts away and back leaves no trace in them.
