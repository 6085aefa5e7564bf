# Volunteers host for members

## The problem

A new community peer hosted for anyone who had its card. `--host-for` took one card for each owner, and shut out sources' spaces, whose owners are aliases that nobody may be able to tie to a reporter.

## Getting a source's space in

| Option | Verdict |
|---|---|
| List the alias | The keeper would know whose it is |
| Sign with a key that all members derive from their shared secret | No issuer and no timing, but a suspended member keeps that key for good |
| Keepers sign blind tokens | Their laptops are often off, and 60,000 devices would wait on 16 mailboxes |
| Each host signs tokens for itself | The reporter would have to call the alias's hosts as herself, which is what she avoids |
| Each home peer signs with its own key | The key would point to the reporter's home peer, and so to about 340 people of 40,000 |
| One key on all community peers | It has to be handed round in secret, and changed at each expulsion |
| **Two peers of a fixed ranking sign, and home peers pass orders on** | Chosen. No secret travels, the key is in the directory, and the mint does not learn who asked |

The tokens are circl's blind RSA (RFC 9474), since any host has to check one without the mint. The signed message is a fresh key, which later signs one space's mark.
Signing the space itself would have meant asking the mint just before the space appears, and the time would name the reporter. For the same reason every member's computer fetches 16 a week, used or not.

A token could be spent once on each host, since hosts do not compare notes. Spreading spent tokens by gossip would tell all 350 peers how many sources' spaces there are and when each began.

## Spaces that were there before

Keeping them is not enough: one whose host dies needs a new one, and its owner may be on no list. The voucher could have been a record, which would travel with the space, but old spaces have none.
So a peer takes a space from a fellow that hosts for members. That covers repair, restores and named hosts that missed the voucher, with no new rule.

The first test showed the gap. A peer that began to host for anyone took the spaces that it had been declining, and the others took them from it before its new advert had reached them. It now waits 20 s.
The test also has an outsider name a member as a second owner, which takes no consent. Only an owner who has signed in the space counts.

## What it costs

Nothing on the path of a write. A device makes one request a week, and a mint 16 RSA signatures for it. An advert is signed again when the free room is off by a fifth, and devices are not told of that.

## The steps of a voucher

| Step | What happens |
|---|---|
| The mints | The first two community peers of a fixed ranking are **mints**. Each has a 2048-bit RSA key in the directory |
| Fetching | Each member's computer has the first mint that answers blind-sign 16 fresh Ed25519 keys (RFC 9474, RSABSSA-SHA384-PSS-Deterministic). These are its **tokens**. The home peer checks that the person is a member and passes the order on, up to eight at once and then one in three hours |
| When | On joining, once a week, and when the mint changes, whether or not any were used. A device that has none left fetches more as it needs one, and its home peer can then see the time |
| Spending | The alias signs a hash of the space's ID with one token, if its own directory has that mint too. It shows this to the peers that it asks to host, each of which takes a token for one space only |

A suspended person gets no more tokens, and those that they have stay good. Any operator can let a space into the network, since a peer also takes what a fellow that hosts for members offers it.

## A named host that refuses

`space create --host` and `host add` exited 0 for an outsider. Waiting for the host's word on the sync connection would also have caught a new member whose listing the gossip had not brought yet. So the device asks first, as placement does, and shows its listing.
A refusal is reported only if the host has not taken the space 2 s later, since it may take an old one from a fellow. A host that is out of reach, or only full, is still left to `status`.

## A network with no list

With no list, a peer hosts for anyone who has a card (A8). That is still so. The manual's first space is made by someone who has been given one peer's card and nothing else, and an outsider with that card sends the same bytes. So any default lets both in or keeps both out.

| Option | Verdict |
|---|---|
| Host for nobody until there is a list or a setting | Tried, by one line in `speaksForMembers`. The outsider was refused. So were the owners in all four other cases that were run, at their first replicated write |
| Put a secret into the card that an operator hands out | The outsider of this bug has that card |
| A default quota for each owner | A new owner costs one key |
| Have the first peer start a list | A list needs a person as its keeper, and everyone then needs an invitation. It is the first option with more steps |

Only the first closes it, and it changes how every network starts. `e2e/known/outsider_stores_without_a_list.py` shows the bug, and passes once the network has a list.

### A check of that argument

A model that had not written it tried to refute it, by reading, and could not. In the script the colleague and the outsider are set up by the same calls.

| Attempt | Outcome |
|---|---|
| A secret that only the operator's printed card has, and that links and the directory lack | It would keep out those who learned of a peer from a link or its address, which is most outsiders. It would not keep out the one of this bug. The other peers would also have to honour it, or placement finds one host |
| Trust the first owner, and then those whom known owners let into spaces | The second reporter of a new network is refused, and an outsider can be first |
| Take a stranger's space, and drop it unless an operator agrees within a day | It stores the data meanwhile, and then drops a colleague's saved work |
| Close only the gateway until there is a list or a setting | It ends the publishing, and leaves the storing. A gateway that was set up by the manual stops serving |

So the argument shows that no default tells the two apart. It does not show that there is no fix: the first option above is one, at the price of a step in every network's start.
