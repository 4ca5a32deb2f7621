# Bug 453: `migrate --restored` left a directory trusted

**Fixed.** The option now distrusts a directory of any release (`ReleasedDataTest`). No release had this bug.

An independent model tester found it by reading. On a directory that named a mark, the command printed `needs no migration` and exited with 0. An operator who corrected a mistaken
`migrate`, or who had restored a whole machine, had then declared the copy old, and it could still resume by a roll call.

The command also clears the log's mark id. The directory therefore gets a new id, and its nonce exposes the copy from which it was taken.
