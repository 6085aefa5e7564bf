# A first offline publication reached hosts unencrypted

**Found by** a model, by reading. A test confirmed that the text was in the public scope before the door had passed it.

**Cause.** It was written as a provisional version. No outsider accepts one, but public versions have no encryption, and a device sends them as soon as it connects.

**Fix.** Every offline publication is a stored request, and nothing is written until the door has passed it. The request is stored only when it is answered, so a cancelled one leaves nothing. If the device takes a new key, the request is dropped with a notice, where a provisional copy was stranded.

**Tests.** `TestAPublicationThatWaitsIsOnNoHost`, `TestAnOfflinePublicationOfAStoryThatHasEndedIsNeverPublic`, `TestAnOfflinePublicationStandsOnlyOnceItIsAnswered`, `TestANewKeyStrandsNoPublicationThatWaits`.
