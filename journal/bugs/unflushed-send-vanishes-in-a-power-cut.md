# A send that was not flushed left no record if its host went down

> **Bugs of 0.4.0.**

A reading of the code found it. Until the daemon had journaled a send, it was only in memory and in a log that is never synced: for 10 ms and a sync as a rule, and for as long as the daemon was frozen or down, or had no place.

**Mend.** `weft_send_file` syncs an *intent*, a small file in `state/intents/UID/`, before it orders the send. The daemon removes that once the send's journal or its failure is on disk. A daemon that starts lists the sends whose intents are left.

| question | choice | not chosen |
|---|---|---|
| who writes | the library, in a side process | waiting for the daemon's journal, which covers no frozen or absent daemon |
| where | a folder that it opens by its path | a descriptor from the daemon, on which every client would hang with that disk as it exits |
| when a journaled send's intent goes | before the file is offered | at the next poll, after which a crash could list a saved file as lost |
| the disk is full, hung or out of reach | the call waits for the daemon's journal, and fails if the send does first | going on, as at first, which left only a flush to vouch for the send |

**Cost.** Two syncs in each call. For 300 small files on a busy machine's ext4, a call went from 1.2 and 2.5 ms to 3.6 and 5.8, and an awaited send from 27 and 31 ms to 29 and 33. A hung state directory delays one call by up to 5 s. Each tenant has one more folder that it can write to.

**Tests.** `test_a_send_is_listed_though_its_host_goes_down_as_the_call_returns` has a daemon that runs, is frozen, is then stopped as systemd does it, or is down. All four fail without the mend. `test_no_intent_outlasts_its_send` guards against false reports.

## What an outside test of the intents found

Each test fails without its mend.

| fault | mend | test |
|---|---|---|
| A call that failed erased the intent of another under the same identity | each call has its own | `test_a_call_that_fails_leaves_the_intent_of_another_under_its_identity` |
| A disk that was once full left a user without a folder until a restart | the daemon tries again four times a second | `test_the_folder_of_intents_is_made_once_it_can_be` |
| A tenant's first send outran the making of its folder | the call waits for that, once, for up to 5 s | `test_a_first_send_waits_for_the_folder_of_its_intent` |
| A lost send was listed as one to its receiver's successor | the intent holds the receiver's key if the application found it by name. Otherwise the daemon takes the plan's | `test_a_send_that_no_daemon_took_is_not_listed_as_one_to_its_receivers_successor` |
| Files saved under a daemon that was rolled back were later listed as lost | each welcome says anew whether intents are kept | `test_no_intent_is_written_for_a_later_daemon_that_keeps_none` |

## A send without an intent

It was accepted, and a power cut before the daemon's journal left no record. An intent also counted as written once its file existed, though its syncs had failed or not ended.
Such a call now waits until the daemon has journaled the send. A failure is settled in the client's memory just before it is in the slot, so the daemon marks it, and neither this wait nor a flush takes it for a journal.

**Cost.** Where only the socket can be reached, each call takes the daemon's sync, and beside a frozen or absent daemon it fails after its timeout.
Since `weft send` can now be stopped inside a call that has given its order, it prints the identity once the call has lasted for two seconds.

**Tests.** `test_a_send_without_an_intent_is_not_accepted_while_no_daemon_records_it` and `test_one_that_is_accepted_outlasts_a_power_cut`. Both fail without the mend.
