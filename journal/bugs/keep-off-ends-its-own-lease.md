# Keeping a space off this device ended its long lease

- **Found by** a tester, which is a model.
- **How it showed.** An owner set a lease of 72 hours, and kept the space off that same computer. The lease fell to 60 seconds.
- **Cause.** Any cut of the signer ends a long lease, and a device that cuts itself cannot sign it again.
- **Fix.** The command changes nothing until another device or owner has set the lease, or it has been shortened. Run from another device, it keeps the lease as before.
  If another device signed it again unasked, a thief could leave a lease that outlasts the retirement.
- **Cost.** A sole owner with one computer must give the lease up before she keeps the space off it.
- **Test.** `TestKeepingASpaceOffThisDeviceDoesNotEndTheLeaseThatItSet`.
