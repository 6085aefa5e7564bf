# `put` saved input that was cut off or already read

**Found by** a model tester, from public reports about other programs.

**How it showed.** `put <(command)` wrote an empty version after the guard had asked. Ctrl-C on a pipeline made the cut-off input current.

**Cause.** Only `-` was known to be readable once. Ctrl-C ends the pipe's writer too, and the end of the input could be seen before the signal.

**Fix.** Any input that is not a regular file is read once. At the end of such an input the command lets the signals already sent to it arrive, and fails if one was an interrupt.

**Test.** `TestAPipeIsNeverReadTwice`, `TestAnInterruptedPipelineWritesNothing`.

**Cost.** None. Windows has no way to wait for a signal that is on its way, so a narrow race stays there.
