# Without hosts, a removed admin could destroy saved work

**Found by** a model tester, on real processes.

**How it showed.** The owner removed an admin who was out of reach with a writer. The writer saved a story on the admin's device, and the admin erased it. Both copies were destroyed.

**Cause.** Without hosts, each device carried out any erasure whose signer had the right by its own records.

| Option | Outcome |
|---|---|
| Wait for any one device of an owner | An owner's second device can have missed the removal too, and a stolen laptop is such a device itself |
| Wait until one has been in touch with all the others | A phone and a desktop that are never on together would erase nothing |
| Hide everywhere at once | A removed admin could still empty a colleague's synced folder, and drop typing that waits |
| **Each device of an owner signs a consent. The first hides, and the last destroys** | Chosen (`replicate/consent.go`) |

**Tests.** The three in `sim/erase_hostless_test.go`, which failed before.

**Cost.** An erasure stays pending while any device of an owner is off. A removal that no owner's device has heard of yet does not stop one.
