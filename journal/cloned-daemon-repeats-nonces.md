# A daemon that is resumed twice from one snapshot repeats its nonces

**Found** by a reading of the code. **Still open,** and no script shows it, since that takes a hypervisor.

A nonce is a counter under a session's key, and both copies have the same of each. Linux tells no process that it has been cloned: the kernel reseeds its own generator, and sends a uevent some time later.
A new session after each jump of the wall clock would come only once the guest's clock had been set, by which time both copies have sent, and one repeat is enough to forge that session's tags.
Only a nonce that is drawn for each packet would hold, or a tag that survives a repeat, such as AES-GCM-SIV's. Either is a new wire format.

## Two more that were looked at, and left

- **Old news after a restart.** If a sender's clock is ahead, a recorded packet can look fresh to a receiver that has restarted. Challenging every first dated packet would mend that, but would cost the first news of a failed link a round trip.
  It changes no result, was not tried, and has no script.
- **A client of the operator can exhaust memory through the daemon.** It is the daemon's own user or root, and can as well kill it.
