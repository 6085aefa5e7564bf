# `release install` gave wrong answers, and dropped a right (H1, H12)

**Found by** testers, who are models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A damaged file was called "fetched and checked", for an administrator to copy | The kept file was checked only while it was copied, and the copy never began | It is read whole first, and fetched again if it is damaged | `TestOnlyASoundCopyOfAReleaseIsCalledChecked` |
| `0.9.0~rc1` installed 0.8.0 | What is no semantic version sorted before all | `~` counts as `-`. Nothing is later than a version that has no place in the order | `TestOnlyAReleaseThatIsKnownToBeLaterIsAvailable` |
| A bridge lost its right to port 443 | `setcap` keeps that in an attribute of the file | The attribute is copied. If the peer may not do that, the old program stays, and it says what an administrator should do | `TestANewProgramKeepsTheRightToAPort` |

**Cost.** One more read of the program for each installation.
