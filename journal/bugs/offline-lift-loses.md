# A limit on history that was lifted offline lost to two earlier changes

- **Found by** a model tester.
- **How it showed.** `space keep all` on an offline laptop exited 0. After the heal the limit was one day, which the desktop had set before.
- **Cause.** The higher revision won, whether or not its author had seen the other word.
- **Fix.** Each word has a random ID, and names those that it follows. Of those that no owner's word has replaced, the one that keeps most counts.
- **Option that lost.** Naming each device's latest revision. The fix's tester, a model, showed that a restored laptop uses a revision twice.
- **Test.** `TestALimitThatWasLiftedOfflineOutlastsChangesThatHadNotSeenIt`.
- **Cost.** A shorter limit that crossed a longer one has to be set again. Words of earlier releases still go by revision.
