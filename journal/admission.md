# Who may be a community peer

Anyone with a card could add a community peer. Placement then chose it as a host, and it was shown spaces' graphs. A test that starts
a stranger beside three members showed it being proposed within one round of gossip.

Only the chosen design was built. The others lost by reasoning, and have no figures.

| Option | Why not, or why |
|---|---|
| A chain of certificates from the founder, in each advert | The newcomer must be handed its chain, and every device downloads all the chains. The advert's format would change, so saved directories would not open |
| Each advert lists whom its peer admits, and a directory is what its own peer can reach | A withdrawal comes for free. But the directory forgets a peer after seven days, and everyone whom the founder admitted would go with it |
| **Take gossip only from members** | Gossip between community peers is already authenticated. A member can admit anyone in any case, so its word is worth as much as its signature. Existing directories stay valid |

The price is that nothing records who admitted whom, and nobody can be expelled. With no centre, a right to expel would let one hostile member expel all the others.

Two things had to change with it. The members are kept outside the store, or a founder with a wiped store would take nobody's word.
And an owner's introduction of two hosts used to join their networks, which would have been a way in for anyone. It now leaves only an address.
