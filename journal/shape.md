# The shape of the code

## The problem

`peer.Peer` was the whole application. Its files were small, but any of its methods could reach any field, so nothing
showed what a job depended on. The gate had a like fault: it decided correctly, but each caller passed in the facts to decide by.

| Without tests | At 6bdd7a6 | Just before the split | Soon after |
|---|---|---|---|
| Methods of `peer.Peer` | 301 | 442 | 56 |
| Lines in package `peer` | 8,025 | 11,571 | 2,528 |
| Methods of the largest types split from it | | | `catalog.Catalog` 37, `documents.Service` 35 |

The largest types are now in `replicate`, which was not split: `channel` has 176 methods, `space` 175 and `Node` 140.

## Splitting the peer

| Option | Outcome |
|---|---|
| Embed the parts in `Peer` | No caller changes, but `Peer` keeps every method, and a call does not show whose it is |
| An interface for each dependency | The narrowest, but each would have one implementation |
| **A struct for each job, whose fields are what it needs** | Chosen. It is how `settle` and `publication` were already written |

Neither loser was built. A field points to a lower job. Where a job needs something from above, such as
which alias holds a space, it has a function field. The cost is that the fields are exported, so a caller could reach through
one job to another, and that a field left out of `parts.go` compiles. A test looks for those.

The plan had seven jobs. There are more, because the seven all call each other through helpers: resolving a name waits for
arrivals, which reads the catalog. Giving those helpers packages of their own removed all but a few cycles.

One set of document locks served four jobs. Each now has its own. The only key that two could share was that of a public scope,
between publishing and drawing a horizon, and neither depends on excluding the other.

## The client's types

The peer used the types of `client`, which is above it. They could move to an internal package, but an outside reader would
then see aliases of types whose documentation is hidden. So `schema` is public.

## The gate

Making `View` opaque would only move the place where it is filled in. What matters is that no method that writes takes one.
A port is given its facts once, and picks the view itself from the channel and the message.

Go cannot say that only one package may use a type. So the types show that a `Port` and a `Window` give nothing out
without `Decide`, and the linter shows that nothing else holds a raw connection.
