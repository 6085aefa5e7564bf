# N2: without hosts, a write that was saved on a reader was set aside

**Found by** a model tester of the core. It is also one of the three forms of W6.

**How it showed.** A writer cut a name, and was told "saved" on a reader's receipt. She then left, and everyone had the text with the name again.

**Cause.** Without hosts any member's receipt counted, but only a writer can vouch.

**Fix.** A reader's receipt saves only an owner's write, since an owner may have no other kind of colleague. To believe a reader's vouch was rejected: a reader and a removed writer could then together change any text.

**Test.** `TestWithoutHostsAReadersReceiptSavesOnlyAnOwnersWrite`.

**Cost.** In a space without hosts, `put` by someone who is no owner exits 3 until another writer's device is online.
