# BD1. A consumer that resumed amid its listing got nothing more

**Found by** a model tester.

**Showed.** 3,000 bookings were made while it was away. It then got only signs of life, with no `trouble` line.

**Cause.** A view and the changes beside it each had the whole page's size. Together they passed the mail's 1 MiB, and the letter was dropped in silence, with whatever else it held.

**Fix.** The changes get what the view has left, or a quarter of a page, and are left out if the two would not fit. An answer that is too long for a letter becomes a failure, and any other such letter is logged as an error.

**Cost.** A listing of a very busy route may take a second request for a page's changes.

**Test.** `rsm.TestAViewAndItsChangesFitOneLetter`, `mail.TestAnAnswerThatIsTooLongFailsAndTakesNoOtherWithIt`.
