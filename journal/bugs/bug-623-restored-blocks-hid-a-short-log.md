# Bug 623: restored blocks hid a short log from the mark

Fixed for a start, before a release. An independent model tester found it by reading.

The opening appends the blocks of the safety files, and the mark was compared with the log's length after that. A backup that had the last vote but not its batch was
trusted if those blocks were longer than the batch. The mark is now compared with the length that the opening found.

A command that opens such a backup first, such as `archive import`, still lengthens its log. The backup has every vote, so the replica cannot contradict one. It lacks
only the batches of its last sync, and must have been taken during that sync, with no later change of the safety state.
