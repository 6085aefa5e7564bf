# A removal was confirmed while a device had a rival, longer lease

A model tester found it by reading, and showed it in the simulation.

Two devices of an owner set 30 s and 30 days while apart. Two hosts confirmed the long lease, and a colleague took it and was cut off with a reader.
The third host had the short lease first, so by its count the old lease was 60 s. It confirmed the reader's removal, and minutes later the colleague sent her a new write. A retirement of the device that set the long lease did the same.

Each peer noted a record only if it shortened the lease in the order in which that peer got them. That also kept removals pending for ever: after two equal settings, a host waited for word of one, and a device had given word of the other.

Now a device gives word of every setting and of every cut of a setting's signer. A setting that is overruled as it comes counts as an old lease. The cost is one vote from each device when a lease is lengthened.
The tests are in `sim/rivalleases_test.go`.
