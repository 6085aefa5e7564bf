# Four ways in which a cut name stays

Model testers found these. Each had an argument for why it must stay.

| What happens | Why it stays |
|---|---|
| A copy or a publication keeps what an offline colleague had cut | Nothing could know of the cut when the text left, and its readers have it by the time that one arrives. To change or withdraw a publication then would let any writer do what only an admin may. A copy is a document of its own, and may belong to another identity. So its maker is told |
| A cut name of up to four small letters returns if a colleague types it afresh elsewhere | "kim" becoming "someone" and "said" becoming "claimed" are the same edit to anything that does not know the language. To count both makes ordinary edits of different paragraphs clash. [Lists of words](../last-check.md) missed more names |
| Two people cut different names from a Word file or a PDF, and the document keeps one | Each file has one of the names, and office files are never rewritten. Hiding the document would hide nothing, since both must stay readable for someone to choose. Until then the file is kept from guests, newcomers and the public |
| A member without history reads one of two names until a writer is online | They were given that text before the other cut arrived. To apply the cut takes the version that both were made from, which has both names and is closed to them |

A model tester tried to refute these by reading. Those on copies, short names and a member without history stood. Two did not: a publication could be withdrawn, as a writer's deletion does already, and a Word file could wait for review. Copies and publications have [since been fixed](copy-keeps-a-cut-that-crossed-it.md).
