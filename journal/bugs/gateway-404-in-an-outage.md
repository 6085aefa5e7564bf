# The gateway said that there was no such page during an outage

**Found by** a tester, who is a model. The cooperative's gateway answered 404 for a page whose only host was down.

**Cause.** A search that found no host was taken for "there is none", though some peers had not answered it.

**Fix.** It answers 404 only if the hosts at which it last found the page have answered, or for a page that it has never seen, every peer of the directory. Otherwise it answers 503.

The first build asked that of the whole directory for every page. A withdrawn page then got 503 because an unrelated peer was down. The second asked it of every host that had ever had the page, so a former host that was switched off did the same. An older test showed that.

**Test.** `TestTheGatewayCallsAPageAbsentOnlyIfItKnows`.

**Cost.** While any community peer is down, a made-up address gets 503 too. Nothing tells it from a page that only that peer has.
