# A removed writer's words stayed in a copy of a copy, and in a copy without hosts

- **Found by** model testers.
- **How it showed.** The late words were taken out of the first copy, and stayed current in one that was made of it. Without hosts they stayed in any copy, even once they had been declined.
- **Cause.** Only documents that began with the late text were mended. And only a verdict by a host or an admin counted, while without hosts a writer's device signs the dispute.
- **Fix.** The maker's device follows its copies through further copies and moves. A decline counts at once, and any dispute that lasts 10 s on a device that is in sync.
- **Tests.** `TestLateWorkDoesNotCountThroughACopyOfACopy`, `TestWithoutHostsACopyLosesARemovedWritersWords`.
