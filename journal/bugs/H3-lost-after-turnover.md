# A space was lost to a code once its hosts had been replaced

**Found by** a model tester.

**How it showed.** A source's code, or a recovery code, led to a list that named only hosts which had gone.

**Cause.** Only an everyday identity asked around for a space whose records it lacked, by its own ranking, and not for a space that was only on its list. A host did not answer a recovered device, which no record names.

**Fix.** Every identity asks, for all that its list names. The list has the owner, whose ranking the hosts follow, and each round in vain asks twice as many peers, which also mends older lists. An inquiry carries the device's chain, and a host answers one that it would enrol.

**Test.** `TestAnOwnerRecoversASpaceWhoseHostsHaveAllChangedWithNobodyOnline` and `TestASourceWithNoRecordsFindsItsSpaceAfterEveryHostHasChanged`.

**Cost.** A source or an alias that has no records and reaches no host shows its address, under a throwaway key, to the peers that it asks.

## The link named only the space's hosts

**Found by** the same script, which still failed in two runs of three.

**Cause.** A link named the three peers that are farthest from the reporter, and the space's three hosts are chosen in the same way. In a small network they were often the same, so draining the hosts left the source nobody to ask.

**Fix.** A link names four. More would not fit a QR code in a terminal, and would show more plainly which peers the alias avoids. The script then passed eight times of eight.

**Test.** `TestASourcesLinkNamesAPeerThatOutlastsItsHosts`.

**Limit.** A source keeps nothing but the link and the code. Once every peer in the link has gone, only `--peer` can lead them to the network.
