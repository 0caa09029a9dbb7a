# On a disk that stamps whole seconds, an earlier send replaced a later, confirmed one

> **Bugs of 0.4.0.**

An outside test of files found it (`repro_coarse_stamps_let_an_earlier_send_win.py`).

**Cause.** A send could always replace a file with the fingerprint that its turn had found. A later file can have the same inode, size and stamp.

**Mend.** The name's note is read first. The fingerprint decides only where there is no note, or where the order of two past incarnations is unknown and the noted send never renamed. Even then, no note since may have announced a file with that fingerprint.

**Cost.** One small read for each rename. An earlier send is now refused once a later one has announced itself, even if that one's rename then fails. A file that another program writes has no note, so its fingerprint is still all that protects it.

**Test.** `TurnNotes.KeepAnEarlierSendOutThoughTheFileLooksUnchanged`.
