# The inbox dropped what was unread (V4)

**Found by** a tester, who is a model. An unread mention left the inbox once 750 later ones had been read.

**Cause.** A device keeps 750 marks, and a floor in place of older ones. All below the floor counted as read.

**Fix.** Each marking stores a hole for whatever is still unread below the floor, for changes as for threads. Past 250 holes the floor stops, so what was read may come back, but nothing unread goes. A hole is a mark that runs backwards, so the stored form is unchanged and earlier releases ignore it.

**Tests.** `TestAnUnreadMentionOutlastsManyThatAreRead` and `TestTheFloorNeverCoversWhatIsUnread`.

**Cost.** Up to 14 KB more of the person's list for each device. What arrives later, but was written before the floor, has [a fix of its own](late-comment-counted-as-read.md).
