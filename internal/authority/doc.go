// Package authority decides who may hold, read, comment on, write or administer what in a
// space. Every answer is a function of the space's set of signed records alone:
// there is no clock, no I/O, and no dependence on the order of arrival.
//
// [Parse] checks a record by itself, [Graph.Add] checks it against its past and
// applies it, and the Graph's other methods ask questions or build new records.
//
// The rules are stated in full in docs/reference/rules.md. The code cites them by number:
//
//  1. Owners are admins of every scope. Only a succession changes who they are.
//  2. A grant narrows its parent.
//  3. A grant is cut only by an owner, its audience, someone up its chain, or,
//     if it is read, comment or write, an admin of its scope.
//  4. Fence: a revoke or remove misses a grant that was made knowing that the
//     cutter's authority had ended.
//  5. A remove cuts all of a person's grants that do not override it.
//  6. Cascade: a grant dies with its parent, unless the cut keeps it.
//  7. A retire kills a device, the devices below it, and what they granted.
//  8. A person's level is the best that live grants give, directly or through
//     grants to scopes. Only admin and hold flow down.
//  9. Anyone reads the public scope, and the space's admins write it.
//  10. The genesis names a rule set. A succession moves the space to the second.
//  11. A succession needs the approval of the deciders of each term that it follows.
//  12. An owner's seat ends with any succession that leaves them out, unless the
//     seat's own term follows that one.
//  13. A succession cuts the grants that such a person made without its knowledge,
//     and the grants to those whom it drops.
//
// No record ever undoes a cut. That is what makes the evaluation incremental:
// whether a cut touches a grant is settled once, when the later of the two
// arrives. A cut that turns out to be void is not undone either: the caller
// changes to a [Graph.Revised], in which it never had an effect.
package authority
