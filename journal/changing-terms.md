# Changing someone's terms

Sharing again only added a grant. A last day, or taking away the right to invite, said "Shared" and changed nothing. A later day
left the person's invitees under the old grant, so the hosts ended them on the old day. The fix had to work within rule sets 1 and 2.
The options were reasoned about, and only the chosen ones were built, so there are no numbers.

## More than before

| Option | Why not, or why |
|---|---|
| Revoke the old grant and keep its invitees | The hosts still end them on the old day. And the inviter can no longer remove them, since a cut needs a live ancestor |
| The inviter's device signs its invitees again | It may be offline until after the old day |
| The granter signs the invitees again | Removing the inviter no longer removes them. Renewing is the common case, so the tree would flatten over the years |
| **The old grant stays, and the hosts pass over its date while a renewal is live** | No cut, no new keys, no wait, and the tree is as it was. The date was never part of the rules |

The first plan was to revoke in every case. Reading `viaForCut` showed that this would take the inviter's own invitees out of their reach.

A renewal must come from someone who may cut the old grant, and not from its holder. Otherwise a holder could grant to themself,
or have an invitee do it, and never end. It must also give at least as much in every term, because earlier versions let people
add a lasting `read` beside a dated `write`.

## Less than before

The old grant is revoked, and its invitees are kept. That fails if the day changes too: a host may revoke only a grant that names a date,
so nobody who is sure to be online could end the invitees of an undated one. Either they outlast their inviter's last day, or the granter signs them
again with that day and they lose their tie to the inviter. The second was chosen. A date passes with nobody watching, whereas
whoever removes a person is shown who else goes.

Signing the invitees again from an old copy of the graph let back in someone whom their inviter had since removed. It is refused unless the device's records are current.
A removal in the few seconds that "current" allows can still cross it. The invitee then has a grant of the granter's own, who is told how many were made.
