# Removing a passphrase dropped the key of a damaged file

**Found by** a model, by reading.

**How it showed.** With one bit of a sealed `contacts.json` flipped, `device passphrase --remove` succeeded. Neither that file nor a sound backup of it could be read afterwards. So it was for unsent mail and the list of members.

**Cause.** A file that did not open under the key was taken to be plain already. Only `unsaved/` was checked first.

**Fix.** One table, `layout`, says how each entry of a home is sealed and whether it is an only copy. Converting and checking both walk it. The removal is refused while an only copy is damaged, and names it. A start that finishes a removal checks again.
A log is not checked. It keeps all but its damaged entries and reports those itself, and old damage in it would refuse the removal for good.

**Damage to a file's start.** After the command's check some files may be plain, so one that did not begin as a sealed file does passed for plain. Looking for more of the header would miss a zeroed sector. The removal now stores, sealed, the hash of each only copy before it rewrites any, and takes for plain only those.
A removal that an earlier release began has no such list, and goes by the header.

**Tests.** `TestAPassphraseStaysWhileAnOnlyCopyIsDamaged`, `TestTheKeyOutlastsDamageThatComesWhileAPassphraseIsRemoved` and `TestTheLayoutNamesEveryFileOfAUsedHome`.
