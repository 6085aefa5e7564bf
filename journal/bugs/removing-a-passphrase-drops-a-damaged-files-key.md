# Removing a passphrase dropped the key of a damaged file

**Found by** a model, by reading.

**How it showed.** With one bit of a sealed `contacts.json` flipped, `device passphrase --remove` succeeded. Neither that file nor a sound backup of it could be read afterwards. So it was for unsent mail and the list of members.

**Cause.** A file that did not open under the key was taken to be plain already. Only `unsaved/` was checked first.

**Fix.** One table, `layout`, says how each entry of a home is sealed and whether it is an only copy. Converting and checking both walk it. The removal is refused while an only copy is damaged, and names it. A start that finishes a removal checks again.
A log is not checked. It keeps all but its damaged entries and reports those itself, and old damage in it would refuse the removal for good.

**What remains.** If the first 19 bytes of a file are damaged between the command's check and the end of the rewriting, it passes for plain.

**Tests.** `TestAPassphraseStaysWhileAnOnlyCopyIsDamaged`, `TestTheKeyOutlastsDamageThatComesWhileAPassphraseIsRemoved` and `TestTheLayoutNamesEveryFileOfAUsedHome`.
