# review-2: `link update` skipped the records of a new topic

**State:** fixed.
**Test:** `SynchronizationTest.anUpdateStartsAtTheEndOnlyInTopicsThatItsPatternAdds`

**Found by** a [review](../reports/review-of-links-and-overflow.md). No release has it.

**Cause.** Every update applied `--start-at-end` to all topics that were not linked yet. A topic that the source had created while the link's password
was wrong therefore started at its end when the password was corrected, although later topics are documented to be copied whole.

**Fix.** An update applies the option only to names that the previous pattern did not match.
