# One reader from outside sent offline work to the old place

**Found by** a tester (a model) (R6).

**How it showed.** A story moved from five readers to a group of three, one of whom read only the group. A returning writer's edit and comment went to all five.

**Cause.** `narrows` wanted a strict subset of the readers, though the manual says "fewer people".

**Fix.** It counts people. No place is read only by those whom the writer had in mind, so one of the two sets must get the work. The story's present readers were chosen by its mover, who was asked, and the old ones have been shut out on purpose. A move to as many people or more still leaves the edit at the old place for review.

**Test.** `TestOfflineWorkStaysOutOfTheOldPlaceThoughTheGroupHasAReaderFromOutside`.

**Cost.** The reader from outside gets the edit, and its author is not asked. Leaving it for review at the new place was considered: he could open it there too, and comments have no review. Only keeping it unsaved on the laptop would avoid both.
