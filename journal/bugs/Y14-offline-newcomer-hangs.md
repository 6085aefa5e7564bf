# `ls` hung on a newcomer who went offline

- **Found by** a model tester.
- **How it showed.** With history still to come and one key missing, `ls` and `get` never returned.
- **Cause.** The wait for keys went on for as long as history was to come.
- **Fix.** It waits only while something is being fetched, and for ten seconds at most.
- **Test.** `TestAWaitForKeysEndsWhenNothingIsComing`.
- **Cost.** None.
