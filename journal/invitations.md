# Invitations, sources and retirement

These choices were made by reasoning about the rules. The losing options were not built, and have no figures.

## Who redeems an invitation

A grant names a person, and an invitation is made before that person is known. It must admit exactly one, with no
coordinator, and the inviter may be offline.

| Option | Why not, or why |
|---|---|
| The link holds a throwaway identity with a shareable grant | Works with the inviter offline. But two holders can each delegate from it, and the rules have no order to pick one. The link would also be a reading key that never expires |
| Hosts redeem it | They may not grant, hold no keys, and do not agree among themselves |
| Any of the inviter's devices redeems it | Two that are apart can each admit someone |
| **The device that made it redeems it** | One file decides. It needs no new kind of record. Completion waits for that device |

The acceptance is a sealed notice in the inviter's mailbox. The device writes the claim, grants, marks the invitation spent,
and answers, in that order. It keeps only a hash of the secret.

The link carries one device's two keys in place of a card, whose chain grows by 192 bytes with each link. With three
loopback addresses it measured 473 characters, and its QR code 73 columns.

## Whose clock

The inviter's clock alone would refuse someone who accepted on Monday because the inviter came back after Friday. The
invitee's clock is no limit at all. The date used is the age that home peers keep for each notice. They used to take that
age from the sender, and now take it only from each other. A hostile community peer can still backdate, so the device closes
an invitation for good once it has been attached at two reviews after the expiry.

## Who owns a source's space

If the source made the space, it could send at once with the reporter offline. But an owner cannot be removed, and chooses
the hosts that the reporter's devices then dial. If the link held a ready-made identity, anyone who saw the link could read
the conversation. So the reporter owns the space, and the source waits for the reporter's device once.

Three ordinary behaviours would have told the source where the reporter is, and are off in such a space: address hints (given or dialled), the
granter's device in the link, and making the other side a contact, whose grants are followed to any address.

The first version sent the acceptance again on every `join`, and a waiting source asks every 15 s. That would have filled
the reporter's mailbox of 1,024 notices in about 4 hours. It now repeats every 6 hours at most.

## Linking

A link made on the old device would take two steps, but it would be a bearer token for a whole identity. The request and
answer take three, and neither is secret.

A linked device stands below its linker, so losing the first laptop retires the phone too. That is the likeliest loss, so
`device retire` handles it: the recovery key certifies a new key, the old key enrols it and seals every key to it, and the
peer restarts on the same store. A fresh recovery would instead have waited for colleagues' keys and dropped unsaved work.

## Retiring in a space that nobody reviewed

A signed retirement ends every grant that it does not keep, and nothing revives one. Signing automatically with an empty
list would remove a space's staff and hosts. Keeping everything would bless a thief's grants. So such a space gets the
relayed notice, which locks the device out, and the status asks for a review. It is signed automatically only when it is in
sync and there is nothing at stake. Only the retiring device is named as an agent, since of two signed records the stricter wins.

## Joining through a slow proxy

At a 3 s round trip a source took 17 round trips to join. Each new connection costs three: the proxy's, TLS and the request.
The enquiry waited until the source had a home peer, which it does not need, and the acceptance dialled again. Without those five,
sending 5 MB at 1 Mbit/s took 91 s in all against 107 s (one run each, through a delaying proxy on loopback). The link alone needs 40 s.

A trace of what was left, 93 s: the directory 9 s, a home peer 9, the enquiry and the acceptance 4, a host 15, a window that grew from 64 KB 7, the bytes 43, and the receipts 4.

| Change | Why it is safe |
|---|---|
| An enquiry counts as an acceptance if the reporter's device was attached and the source still waits | The enquiry was there so that a source who gives up leaves the link unused. A device that is frozen for less than the wait can still admit one who has just interrupted it |
| The source asks for the records with its first word | A space's ID proves its records |
| The way back is laid while the file goes | Until then the link and the code lead back, and not the code alone |
| A long path's first window is what 1 Mbit/s needs | Paths under 0.5 s are as they were |

The file was saved after 77.8 s in both of two runs on a busy machine, and the command ended up to 2 s later.

## Why a source's link names no hosts

A link that named the space and its hosts let the source call them at once, and the file was saved after 59.3 to 60.0 s in ten runs.
We took the hosts to follow from the alias's key, which the link has anyway. That was wrong. The ranking is public, and an alias skips the peers that its reporter deals with.
So whoever saw a link could subtract. With 30 community peers, 5 links of 12 showed a skipped peer, and in 4 it was a host of the reporter's newsroom.

| Option | Why not, or why |
|---|---|
| Draw keys until nothing needs skipping, and name the hosts only if nothing was | Not built. Every key would clear six more peers of being the reporter's, so a few links would narrow down the rest. A link without hosts would say that one of its best-ranked peers is the reporter's |
| **Name neither the space nor its hosts** | It costs 18 s, and misses the target of 60 |

Two hints remain. A link's random seeds and its key's home peers are chosen away from the reporter's, so many links that are known to be one reporter's show which peers never appear.
And a source who joins sees the hosts, and can subtract.
