# L7: one listing of 200,000 files took 450 MiB

- **Found by** a model tester of the limits.
- **How it showed.** `GET /v1/documents` with no limit grew the peer by 445 to 555 MiB, and counted as 8 MiB of the 256 that requests share.
- **Cause.** The whole list was in memory five times: as the node's documents, twice as entries of the vault, as the API's documents and as JSON.
- **Fix.** The vault takes the same snapshot as before, but as rows that point into its index. Each entry is made, described and written in turn. The first 4 MiB are held back, so a failure in a shorter list has its code as before. In a longer one it leaves the list unclosed. A listing counts 512 bytes for each document against the requests' memory, and one whose caller has paused gives way as a download does.
- **Not chosen.** Sending page after page would need no snapshot, but a file that is renamed meanwhile could be left out.
- **Test.** `TestALongListingIsSentAsItIsMade`.
- **Cost.** An answer of over 4 MiB has no `Content-Length`. The snapshot still grows with the scope, so past half a million documents a listing has all of that memory to itself. Deleted documents are still listed as whole entries.
- **Figures.** The case grew the peer by 555 MiB before (one run), and by 82 and 86 after. With the streaming alone it was 237, most of it garbage from growing one slice and from encoding each entry into a new buffer.
