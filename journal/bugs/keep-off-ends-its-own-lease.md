# Keeping a space off this device ends its long lease

- **Found by** a tester, which is a model. It is not fixed.
- **How it shows.** An owner sets a lease of 72 hours, and keeps the space off that same computer. The lease falls to 60 seconds. She is told beforehand, and can first set it on another device.
- **Cause.** Any cut of the signer ends a long lease, and a device that cuts itself cannot sign it again.
- **What was tried.** An exclusion could leave a lease that it had seen, as it leaves grants. That changes what released rule sets answer, so it takes a new set. A later retirement must then still review that lease.
  If another device signed it again unasked, a thief could leave a lease that outlasts the retirement.
- **Test.** `TestKnownIssueKeepingASpaceOffThisDeviceEndsTheLeaseThatItSet`.
