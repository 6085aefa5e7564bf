# A space stops when two of its three hosts upgrade from 0.7.0 (H10)

**Found by** a tester, who is a model. It is open.

**Cause.** The first host upgrades, and 0.7.0 cannot connect to it. So the second, still on 0.7.0, sees one fellow, and [parts](../proof.md#a-planned-stop) from the third as it stops.
From then on the third relies on nothing being confirmed without it. The second must hear that it has stopped waiting, and cannot, since they no longer connect.

**What was considered.** The second could ignore a parting that 0.7.0 made. But the third still runs 0.7.0, and when it is stopped it gives the owners' devices a last lease on that reliance.
Those devices would then serve someone whose removal the other two hosts had confirmed. To the upgraded hosts, a third that waits looks just like one that is switched off.
Both halves of the mistake are in the released program, so only speaking 0.7.0's protocol again would mend it. That was not built.

**What works.** Upgrading the third host, `host release`, or killing the second host in place of stopping it. Later releases connect to their neighbours.
