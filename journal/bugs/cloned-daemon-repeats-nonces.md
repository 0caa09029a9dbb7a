# A daemon that is resumed twice from one snapshot repeats its nonces

> **Bugs of 0.4.0.**

**Found** by a reading of the code. **Still open.** `tests/open_bugs/cloned_daemon_repeats_nonces.py` clones an authenticator by `fork()`, and forges a tag from one repeated nonce.

A nonce is a counter under a session's key, and both copies have the same of each. Linux tells no process that it has been cloned: the kernel reseeds its own generator, and sends a uevent some time later.
A new session after that, or after a jump of the clock, comes when both copies have sent, and one repeat is enough to forge that session's tags.

**No mend keeps the wire format.** A receiver of 0.4 accepts only the GMAC tag under the nonce that the header names. The copies are equal until something from outside reaches them, and one can be cloned between any such check and its next packet.
So each packet must be safe under a repeat by itself: a drawn nonce, for which the header has no room, or another tag.

**The attempt** was the second: the authenticator sent each GMAC tag through AES-CMAC, as encrypted Wegman-Carter does. The script's forgery then failed. A jumbo packet's tag took 562 ns for 425, in one run on a loaded machine.
It was not kept. Every tag changes, so it needs protocol 5, after which no node of the fabric can go back to 0.4.0. The tag would also no longer be the standard one that the design asks for, and that adapters compute.
