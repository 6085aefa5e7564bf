# What a team may give back

## The problem

A lead's device passes a team on into a space with nobody present. It held back only for a remove that was newer than the team's own grant.
So a change of owners, a lowering, a new place or a new grant to the team each undid an admin's decision: [the bug](bugs/team-gives-access-back.md).

## The rule

Whatever was taken from a person by name stays taken, however long ago. A team gives them no more than they now have by name.

That needs to tell a revoke that is aimed at a person from one that ends a place, or the team's stay. These options were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Count only cuts since the team was let in | It is what failed. Changing a team's level lets it in again |
| Count the revokes that an admin signs | A lead is often an admin too, and `team revoke` is an admin's |
| Ask the team whether the place had ended | The two spaces' records have no order between them, so a lowering before a new place looks like its end |
| **The team's own revokes carry its mark** | Chosen. It changes no answer, and rule set 5 is not released |

The rules do not enforce any of this. A hostile lead can let in anyone under a new key, so enforcing it would protect nothing.

## The last lead

A team whose last lead in a space leaves it now stays there, and the admins are told. Otherwise a handover emptied every space.
It still falls with a last lead who is suspended or removed from the space. That lead is the one who is not trusted, and the admins are shown who fell.
