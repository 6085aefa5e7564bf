# Showing nothing of a closed group

## The problem

A member of a space could read who was in a group that was closed to them. `grants` listed the group's grants, with the names that
its members went by in the space. The Remove dialog named the route by which someone kept access. Once the group was given
access to the space, the list of readers named its members. And a subgroup's name note held its whole path.

The records cannot be kept from them. Each peer checks access for itself, and a record is accepted only with its whole past.
So the choice was about what the product shows, and about what is sealed under which keys.

## Options

| Option | Why not, or why |
|---|---|
| Filter each finished answer: drop the rows and sentences that mention a closed group | It leaks by omission. Someone who is missing from "loses access", or who is listed as a writer with only a grant to read, is in the group |
| Work out the shown answers with a second copy of the rules | Two copies of rule 8 would drift apart |
| **Ask the real rules, while grants to closed groups count for nothing** | Chosen. `Graph.Disregarding` takes those edges out for one question, in 9 lines |
| A graph of its own for each group | It would hide the keys too, but is a new rule set. A separate space gives the same today |

The property is that no answer depends on who is in a closed group. `TestNothingShownDependsOnWhoIsInAClosedGroup` draws spaces at random,
asks every question, lets people into closed groups, and asks again. With the edges left in, it failed on its second space.

## What it costs

- `can` has a third answer. Where a closed group could turn a no into a yes, it refuses, whoever is named. Peers with the same records
  still never disagree, but a member's device no longer answers every question. Hosts and admins do.
- A closed parent is left out of paths, so one group has two paths. Accepting any word in the parent's place would have kept pasted paths working,
  and would have sent a write meant for `paper/other/legal` into `paper/probe/legal`. A hash of the name can be guessed. Both were dropped.
- An admin of a closed group reads the open groups inside it. Hiding a reader is worse than showing one, so they appear as admins there.
- A person who reads a scope only through a group writes no name into it. If they write a document there, they are an unnamed author.
- `records export` stays whole, because a part of the records cannot be imported.
