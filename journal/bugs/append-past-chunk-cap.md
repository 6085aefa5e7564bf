# L7: an append past the cap on chunks answered `internal`

- **Found by** a model tester of the limits.
- **How it showed.** A commit that kept all of a document's 262,145 chunks got status 500. So did a listing of those chunks.
- **Cause.** `Vault.Layout` refused with an error of no kind.
- **Fix.** It is `vault.ErrTooManyChunks`, which the API gives as `too_large`, with a hint.
- **Test.** `TestAnAppendPastTheCapOnChunksIsTooLarge`, at the cap and one past it.
- **Cost.** None.
