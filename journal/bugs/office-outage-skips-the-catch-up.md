# After an office's outage, a laptop sends its work before it has caught up

A tester (a model) cut two laptops off from the hosts, and left them connected to each other. Elsewhere a story moved into a closed group. One laptop, whose lease had ended, edited the story and commented on it.
When it was the first to reach a host again, it sent both to the old place, where its colleague could read them. In two runs an erased name came back into a history too.

A device withholds its unsaved work whenever a member comes in reach again. The colleague counted as in reach throughout, though without a lease nothing could be sent to her. So the host's return was no event.

A colleague now counts only while the device may serve. The cost is that such a device waits for its catch-up, as any that was offline does.

Test: `TestADeviceThatCouldSendItsColleagueNothingCatchesUpBeforeItSends`.
