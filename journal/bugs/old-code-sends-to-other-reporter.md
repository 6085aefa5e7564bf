# A source's old code sent their files to the wrong reporter

**Found by** a tester, a model, on the real programs.

**How it showed.** A source gave the code from one conversation with a second reporter's link. Their files went to the first reporter, and were marked "Sent". If the first conversation was closed, the visit said so, and still used up the new link.

**Cause.** `JoinReporter` put any space on the code's list in place of the link. The link was accepted at the start, before that list had been read.

**Fix.** `invitations.Service.Conversation` alone decides where a visit leads. A returning source only enquires about the link until their list is read. A listed space is used if the link's maker owns or founded it, or answers that the link admitted this code to it. Otherwise the visit is refused, and the link stays open. A visit no longer fetches every listed space.

The fault may have let one code into two spaces. Each link then opens its own, and a visit with no link is refused.

Letting a code begin a second conversation would have been simpler, but both reporters and their hosts would then keep the same key in their records.

**Tests.** `TestTheLinkPicksASourcesConversation` in `internal/peer`, and `TestASourcesCodeIsRefusedWithAnotherReportersLink` in the browser.

**Cost.** If the link's maker is offline and is not the listed owner, the answer takes up to 15 s more. A refused visit still shows the source's key to that maker's device, in the enquiry.
