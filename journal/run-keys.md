# Believing a host that was replaced while it was cut off

A host that is cut off goes on saving writes. The others replace it after ten minutes. If the author was removed meanwhile, its receipt is all that shows her write to be in time.
But a seized machine is silent too, and is replaced too. Its key must not backdate anything.

| Option | Why not, or why |
|---|---|
| Believe no former host, as 0.6.0 did | A plain partition leaves a saved write disputed |
| Believe any former host | Its key can backdate an edit for anyone who is ever removed |
| Believe one that repair replaced, as 0.5.0 did | Whoever seizes its disk can backdate for the removals until its replacement |
| Stored keys that change each minute | A disk that was taken before the removal still has one that is old enough |
| **A key that is only in the process's memory** | Chosen. It is on no disk and in no backup |

Each host tells its fellows its **run key**, and signs a second copy of each dated receipt with that. A judge stores the key, and stores it again when it first hears from that host after a cut.
So the order of its store shows whether the host has been silent since the cut came. `internal/sync/replicate/runkeys.go` has the rules.
The author keeps both copies, so the write counts even if the host never returns.

## What it costs

- In a space whose hosts replace each other, each batch of receipts takes a second signature, frame and entry on the author's disk.
- A host that was hostile while it sat, or whose running process is broken into, keeps one power after repair has replaced it. It can backdate for the removals between its last word and its replacement.

## What stays disputed

A write is disputed if its host was replaced before the removal, restarted before the write, or was dismissed by a person. [The arguments](what-stays-disputed.md) have their own page.
