# Bug 1620: a commit could wait for the archive

Fixed. **Found by** `RandomRepairTest`, seed 0, after an unrelated change of timing.

**Symptom.** The protocol thread read the archive, as in bug 185. A replica does not vote meanwhile.

**Cause.** An append that found the write queue full also wrote the buffers of all index files. One belonged to a range under repair, whose last part had been archived, and a write first copies such a part back.

**Fix.** That append writes only the queue. Each sync writes the index buffers anyway, on its own thread, and both a replica and an import sync regularly.
