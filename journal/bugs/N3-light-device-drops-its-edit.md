# N3: a light device's replicated edit was lost with the only host's disk

**Found by** a model tester of the core.

**How it showed.** A light device added a line to a colleague's story, and later dropped the story's blobs to make room. The only host lost its disk, and the edit could never be read.

**Cause.** The blobs of others' versions were dropped at once, though the device's own version was made of them.

**Fix.** While a document has a version of its own that is not on two hosts, the device drops none of that document's blobs without the hosts' word.

**Test.** `TestALightDeviceKeepsWhatItsEditIsMadeOfUntilTwoHostsHaveIt`.

**Cost.** In a space with one host, a light device keeps each document that it has edited, over its budget if need be.
