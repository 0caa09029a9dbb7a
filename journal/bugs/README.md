<!-- Written by tools/make_lists.py. Edit the entries, and run that. -->

# The journal of bugs

Each entry says how a bug showed, what caused it, how it was mended, which test shows it, and what the mend cost.
[The known issues](../../docs/known-issues.md) are those that are still open. Entries begin [as the journal's others do](../README.md), and their topic is the release that had the bug.

Reviews of commit 9d21989 found 90 bugs, whose letters give their kind: **W** a wrong answer or a loss, **H** a hang or a crash, **S** security,
**F** work that failed although a path survived, **T** a promise about time or blame. **N** marks those that were found while these were being mended.

## A hang

- [A departed caller sets the pace](a-departed-caller-sets-the-pace.md). A send that was tried again with a timeout of 60 s neither ended nor timed out, on a busy machine.

## Bugs of 0.4.0

- [`async_save` stalled an `ElasticJob` for the whole write](a-background-save-stalls-an-attempt.md)
- [A call that waited in the library for memory or a slot made its rank count as late](a-call-that-waits-for-memory-is-late.md)
- [A partial file that was changed just before its rename replaced the saved one](a-changed-partial-file-takes-the-name.md)
- [Where ranks made different calls, a broadcast, gather, scatter or uneven all-to-all succeeded on some](a-collective-succeeds-on-some-ranks.md)
- [Among over 5,000 awaited peers, a departure or the end of a hold was noticed seconds late](a-crowd-delays-news.md)
- [A newcomer that had died was waited for as if it were late](a-dead-newcomer-stalls-its-group.md)
- [A host that had found its own cable dead blamed its peer](a-host-with-a-dead-cable-blames-its-peer.md)
- [A queue refused its 2^31st message](a-queue-ends-at-its-2-31st-message.md)
- [Busy peers pushed out the successes that a cut-off peer had yet to hear of](a-quiet-peers-successes-are-forgotten.md)
- [A sender timed out while its receive waited behind another call's long copy](a-receive-behind-a-long-copy-times-out.md)
- [A receive from any rank waited for ever for a host that had rebooted, or if it asked rarely](a-receive-from-any-rank-waits-for-a-lost-host.md)
- [A call that the library refused made `attempt()` wait for ever](a-refused-call-hangs-an-attempt.md)
- [A resumed send kept its identity from its receiver's new number](a-resumed-send-to-a-moved-host-is-stuck.md)
- [A send succeeded although its receive failed](a-send-succeeds-without-its-receive.md)
- [`weft_find_sender` and `weft_offer_send` kept naming a rank that had left](a-sender-that-has-left-is-still-named.md)
- [A split just as an admission was decided left a majority timing out](a-split-during-an-admission-strands-a-majority.md)
- [A subset waited out its timeout for a rank that died around a restart of its daemon](a-subset-waits-for-a-rank-that-a-restart-forgot.md)
- [A timeout called a rank late that only waited for a late one](a-timeout-names-the-rank-that-relays.md)
- [A call could time out if its daemon died just as it asked for a slice](a-wanted-slice-is-never-copied.md)
- [Newcomers that never accepted ended a job whose old ranks were all alive](absent-newcomer-ends-the-job.md)
- [NCCL's `accept` never heard of a sender that had gone](accept-waits-for-ever.md)
- [Accessors were ignored for addresses in shared memory, and the sum was wrong](accessors-are-bypassed.md)
- [Raising `planes` from 1 made `weftd` exit on a real network](adding-a-plane-stops-the-daemons.md)
- [`weft adopt` vouched for records that the nodes then set aside](adopt-vouches-for-records-that-are-then-set-aside.md)
- [A correct PyTorch all-to-all failed if it was in place on only some ranks](all-to-all-in-place-on-some-ranks-fails.md)
- [An accessor that blocked held up the senders of other receives](an-accessor-holds-up-other-senders.md)
- [A message timed out while its receiver's copy advanced](an-advancing-copy-times-out.md)
- [An uncaught error went unnoticed if the group was formed in a greenlet](an-error-goes-unseen-after-a-greenlet.md)
- [A worker of an earlier round of torchrun took a rank in the next round's group](an-orphaned-worker-takes-a-rank.md)
- [`apply` said that a cabling was not in force, and it then came into force](apply-exits-1-but-takes-effect.md)
- [An unforced `apply` added a host whose only way to another was a drained port](apply-puts-data-on-a-drained-port.md)
- [An `apply` swaps the only working spine for a dead one](apply-swaps-in-a-dead-spine.md)
- [`weft send --ask` called a saved transfer failed, for the refusal of a send to another receiver](ask-shows-another-receivers-failure.md)
- [A background thread's asynchronous call stalled an `ElasticJob`'s step](background-wait-stalls-an-elastic-job.md)
- [A live backup held half of a tenant's file under its final name](backup-keeps-half-of-a-tenants-file.md)
- [After a backup that took days, a send was answered "saved" and its file was not there](backup-of-days-confirms-a-missing-file.md)
- [After a backup that kept no times, a send was answered "saved" and its file was not there](backup-without-times-confirms-a-missing-file.md)
- [After a restore, an order can pass over a confirmed one whose holders are all out of reach](backups-erase-a-cabling.md)
- [Bit errors are at times found late](bit-errors-are-found-late.md)
- [The bits of a sum by `auto-fixed` depended on the number of lanes](bits-depend-on-lanes.md)
- [All-reduces of disjoint blocks of a Fortran-ordered array timed out](blocks-of-a-fortran-array-time-out.md)
- [Ordinary memory was written after `weft_group_destroy` had returned](buffer-written-after-destroy.md)
- [Bugs of files that are left, and why](bugs-of-files-that-are-left.md)
- [A busy host called a sound link too slow](busy-host-calls-a-link-too-slow.md)
- [A call that raised before it began left the group one call out of step, and later sums were wrong](call-that-never-began-shifts-the-collectives.md)
- [Cancelling one send erased the record of another's failure](cancel-erases-another-sends-failure.md)
- [A long chain of shrunk groups overflowed the daemon's stack](chain-of-groups-overflows-the-stack.md)
- [The check of a copy's links took a tenant's sound file away](check-of-links-takes-a-tenants-old-file.md)
- [A forked child exited with 0 over a failed send, and counted as dead](childs-late-thread-ends-unheard.md)
- [A cleaner of old temporary files made torchrun's agent crash at its next restart](cleaned-tmp-kills-torchrun.md)
- [A daemon that is resumed twice from one snapshot repeats its nonces](cloned-daemon-repeats-nonces.md)
- [A `close()` just as a newcomer was admitted stalled an `ElasticJob` for its timeout](close-beside-an-admission-stalls.md)
- [After Python's `close()`, a send gave up at its timeout if the script still had an array](closed-client-gives-its-send-up.md)
- [A link that closed a lane's port went unnamed](closed-lane-goes-unnamed.md)
- [The closer process let go of a tenant's descriptors before the daemon had ended](closer-lets-go-too-early.md)
- [NumPy's `Group.close()` aborted the group for an unmatched receive](closing-aborts-for-a-receive.md)
- [On a disk that stamps whole seconds, an earlier send replaced a later, confirmed one](coarse-stamps-let-an-earlier-send-win.md)
- [NCCL jumped to address 0 in an all-gather through CollNet](collnet-all-gather-crashes.md)
- [A maximum through CollNet was NaN where NCCL's own is a number](collnet-max-differs-from-nccl.md)
- [CollNet could not connect if NCCL's ranks lay on their hosts as A, B, B, A](collnet-refuses-interleaved-ranks.md)
- [A sparse sum of complex numbers left each rank its own input](complex-sparse-sum-returns-its-input.md)
- [A file was taken back from a quick consumer, and delivered again](consumed-file-is-delivered-twice.md)
- [The documents contradicted each other in 28 places](contradictions.md)
- [What the mends of 0.4.1 cost the main job](cost-of-the-mends-of-0.4.1.md)
- [No check crashed a real send at every point](crashes-at-every-point-of-a-send.md)
- [Two sends, and two receives into their buffers in the other order, deadlocked](crossed-swap-deadlocks.md)
- [new_group ignored Ctrl-C while the daemon was down or paused](ctrl-c-is-ignored-in-new-group.md)
- [Other racks never heard that a leaf had lost its uplinks](cut-leaf-is-never-announced.md)
- [A leader that reached no host never gave way, if etcd granted long leases](cut-off-leader-keeps-its-lease.md)
- [A daemon thread that was inside PyTorch at exit ended the process with SIGABRT](daemon-thread-aborts-the-exit.md)
- [A damaged list of failed sends kept `weft status` at 1 for a week](damaged-list-keeps-status-at-1.md)
- [A sender's journal with one bad byte was erased without a word](damaged-sender-journal-is-dropped-in-silence.md)
- [An `ElasticJob` never began if a founder died before the last one arrived](dead-founder-keeps-a-job-from-starting.md)
- [While a plane was dead, every call was disputed, and an equal host ended as a guest](dead-plane-makes-a-sound-host-a-guest.md)
- [One death ended an `ElasticJob` that had subgroups](death-ends-an-elastic-job-with-subgroups.md)
- [Under TORCH_DISTRIBUTED_DEBUG=DETAIL, PowerSGD hung or gave a false mismatch](debug-detail-breaks-power-sgd.md)
- [A link that holds packets back, and loses none, is reported as failed](delaying-link-is-blamed.md)
- [A controller whose database was deleted could save nothing more](deleted-store-fails-every-save.md)
- [destroy_process_group aborted a collective although there was no exception, interrupt or signal](destroy-drops-work-without-cause.md)
- [destroy_process_group hung in some signal handlers, and in an exit handler after an exception](destroying-in-a-handler-hangs.md)
- [Under `TORCH_DISTRIBUTED_DEBUG=DETAIL`, a right sparse sum failed its group](detail-fails-sparse-sums.md)
- [With device_id, new_group raised AttributeError on the ranks outside the group](device-id-breaks-subgroups.md)
- [A receive succeeded with zeros after its sender had disconnected](disconnect-lets-a-peer-receive-zeros.md)
- [Under DPDK, on slow links and a busy machine, data can stay on a failed link for over 5 ms](dpdk-reacts-late-when-starved.md)
- [A plane's drain was confirmed by a daemon that could use no other plane](drain-confirmed-by-a-host-without-the-new-plane.md)
- [In the largest fabrics a drain holds a packet thread for over 5 ms](drain-holds-the-packet-thread.md)
- [A drain was confirmed while a host that had never joined went on using the link](drain-ignores-a-host-that-never-joined.md)
- [A drain took a host's last working port beside stuck ports of two hosts](drain-takes-a-port-beside-stuck-ones.md)
- [An `apply` moved a plane's drain to the other plane](drained-plane-is-swapped-by-apply.md)
- [The step in which a leaf dies takes over 1.3 times its ideal](dying-leaf-slows-its-step.md)
- [An earlier `salt` on some machines brought its fabric back](earlier-salt-revives-its-fabric.md)
- [An early `close()` stalled an `ElasticJob` for its whole timeout](early-close-beside-messages.md)
- [An early `close()` ended the others' last attempt, and nothing told the script](early-close-cuts-an-attempt-short.md)
- [An early `close()` stalled those who waited with a long limit, or through another thread](early-close-misses-some-waits.md)
- [An exit handler that was registered before init_process_group found its group destroyed](early-exit-handler-finds-its-group-destroyed.md)
- [After Ctrl-C in a blocking call's first 50 ms, destroy_process_group waited out the timeout](early-interrupt-makes-destroy-hang.md)
- [A host blamed itself for a timeout, since its echo took a dead port](echo-takes-a-dead-port.md)
- [`ElasticJob` committed a step whose all-reduce had failed, and the replicas differed for good](elastic-job-commits-a-failed-sum.md)
- [Rank 0 of an `ElasticJob` whose store was silent never exited](elastic-job-never-ends-beside-a-silent-store.md)
- [An `ElasticJob` admitted a host with a wrong MTU again and again](elastic-job-readmits-a-wrong-mtu.md)
- [A waiting process that died beside a rank stalled an `ElasticJob` for its whole timeout](elastic-job-waits-for-a-dead-neighbour.md)
- [If every host of an ElasticJob lost a process, the rest waited to be admitted to a job that was gone](elastic-job-waits-in-its-own-lobby.md)
- [A newcomer's weights parted from the others' in an ElasticJob with unused parameters](elastic-newcomer-skips-unused-parameters.md)
- [Under `ElasticJob`, rank 0's weights parted from the others' once the state was shared](elastic-ranks-differ-after-sharing-state.md)
- [An ElasticJob added a failed attempt's gradients to the next](elastic-step-counts-failed-gradients-too.md)
- [Under `ElasticJob`, only some ranks applied a step whose `commit()` had found no majority](elastic-step-is-applied-by-some-ranks.md)
- [An empty step succeeds where the others are told that their root is lost](empty-step-succeeds-beside-a-lost-root.md)
- [After an evaluation, a change of ranks rounded an `ElasticJob`'s summed gradients](evaluation-makes-a-loss-change-gradients.md)
- [`exit()` beside a frozen daemon named no send, and a restart then lost it](exit-beside-a-frozen-daemon-says-nothing.md)
- [The end of a script cut off a sparse sum, or a callback that went on in a later group](exit-cuts-off-work-that-needs-a-later-group.md)
- [A rank that exited without `ncclCommDestroy` failed a send that it had received](exit-fails-a-delivered-send.md)
- [A premultiplied sum of large values was wrong beside a factor of 1](factor-of-one-spoils-large-values.md)
- [A coalesced sum of two types that failed near its end overwrote its inputs](failed-coalesced-sum-overwrites-its-inputs.md)
- [When one machine's compile failed, the other ranks waited ten minutes beyond their timeout](failed-compile-holds-other-ranks-ten-minutes.md)
- [A call in place whose delivery failed left its input half overwritten](failed-delivery-restores-no-input.md)
- [A failed attempt's functional call fails the next attempt, and ends the job](failed-functional-call-fails-the-next.md)
- [A script whose send had failed unseen exited with 0, and so did `weft status`](failed-send-leaves-exit-statuses.md)
- [A send that has failed stays in the status as a stalled operation](failed-send-stays-stalled.md)
- [Killing a job with 24,000 waiting sends stalled another job's all-reduce](failed-sends-stall-the-daemon.md)
- [A step that failed had overwritten the input of an earlier send](failed-step-destroys-a-failed-sends-input.md)
- [A swap in place that failed left both inputs as mixtures](failed-swap-destroys-its-input.md)
- [Sends that a restart failed were never logged](failures-found-at-start-are-not-logged.md)
- [weft_find_sender named a rank seconds after it had aborted the group](find-sender-gives-an-old-answer.md)
- [A search for a sender named a rank whose send had been received long before](find-sender-names-a-finished-send.md)
- [A poll that had returned made a short pause of the daemon fail the whole client](finished-poll-fails-the-whole-client.md)
- [After a job's first `_reconfigure`, a subgroup broadcast from another root](first-reconfigure-keeps-old-roots.md)
- [The first start in a copy times sends out](first-start-in-a-copy-times-sends-out.md)
- [A stuck host whose cable also flapped slowly was kept, and the step failed](flapping-stuck-host-fails-the-step.md)
- [A flood of a node's management port kept out control messages](flood-keeps-out-control-messages.md)
- [Flushing or closing waited without a limit if the file system of the daemon's socket hung](flush-waits-for-a-hung-log.md)
- [A flushed send left no record if its daemon and its client were killed just after it failed](flushed-send-vanishes-as-it-fails.md)
- [A send that was left to a frozen daemon replaced a newer file if its connection stayed open](flushed-send-wakes-and-replaces-newer.md)
- [A delivered send is told that its receiver left without starting it](forgotten-success-blames-the-receiver.md)
- [A small call can time out if few hosts reach both of two that have parted](forwarder-is-drawn-blindly.md)
- [Forwarding made a large call crawl, so that it neither ended nor failed](forwarding-makes-a-call-crawl.md)
- [A freed buffer's address came back after 1 GiB, where 4 were promised](freed-address-returns-early.md)
- [Fresh seeds fail on several planes](fresh-seeds-on-planes.md)
- [An idle group failed when another on its connection gave a frozen daemon up](frozen-daemon-fails-an-idle-group.md)
- [A full list of failed sends dropped its oldest in silence, and more at a restart](full-list-of-failures-drops-in-silence.md)
- [A full temporary folder made torchrun's agent crash at its next round](full-tmp-kills-torchrun.md)
- [A drain during a handover was refused with "both lead"](handover-is-called-two-leaders.md)
- [Asking after more than 32 ranks in turn never found that the last had left](has-left-never-says-yes.md)
- [`weft_group_has_left` said yes of a living rank](has-left-says-yes-of-a-living-rank.md)
- [A link whose MTU had been wrong stayed out for two minutes](healed-mtu-stays-out.md)
- [Ports that had healed stayed out of use](healed-ports-stay-out.md)
- [The holder of ports kept a node that went back to 0.4.0 from starting](holder-keeps-0.4.0-down.md)
- [Beside the holder of ports, no host of two planes could start](holder-keeps-two-planes-down.md)
- [A host that had missed more than 32 votes was never told that it was out](host-that-missed-33-votes-is-not-told.md)
- [A host with neither `id` nor salt saved files that no adoption could keep](host-without-id-or-salt-saves-files-that-then-vanish.md)
- [On three planes, all-reduces timed out although some hosts reached all others](hosts-apart-are-not-all-named.md)
- [Barriers time out if two hosts are parted in one direction only](hosts-parted-one-way.md)
- [Seed 6202002512 of `--planes` seemed to show equal hosts that plan differently](hosts-with-equal-settings-plan-differently.md)
- [A daemon whose state directory hung had to be killed](hung-disk-keeps-a-daemon-from-stopping.md)
- [While a receiver's disk hung, a send to it was never journaled](hung-receiver-keeps-a-send-unjournaled.md)
- [40,000 sends, and a receive into the buffer of the last, stopped all other receives](hurried-sends-take-every-slot.md)
- [Some cables of an idle leaf were never checked, and a drain counted on a dead one](idle-cables-go-unchecked.md)
- [`weft init` wrote a loopback address for the machine that it ran on](init-writes-a-loopback-address-for-its-own-machine.md)
- [With receives posted under two tags, one was never matched](irecv-starves-beside-another-tag.md)
- [is_success() and exception() did not tell of a failure until somebody had waited](is-success-misses-a-failure.md)
- [A host that was soon back, without its rank and its files, stalled a job for its whole timeout](job-waits-for-a-host-that-has-rebooted.md)
- [A locked source that was sent again by another path could not resume](kept-source-is-journaled-under-an-old-path.md)
- [An `ElasticJob` committed a step with no gradients](kept-step-has-no-gradients.md)
- [A copy of 256 MiB was kept for as long as calls of 16 MiB went on](large-copy-is-never-given-back.md)
- [In an exit handler, `weft_last_error` gave freed memory](last-error-is-freed-before-exit-handlers.md)
- [A DPDK port that was not ready at the start stayed out until a restart](late-dpdk-port-stays-out.md)
- [An invitation that was read once the next step had begun called the newcomer an old rank](late-invitation-hides-the-newcomer.md)
- [A timeout blamed a rank that was only waiting for a dead host](late-rank-hides-an-unreachable-host.md)
- [An abandoned send replaced a newer, confirmed file that was still on its way when the receiver returned](late-send-replaces-a-file-on-its-way.md)
- [A send that nobody waits for fails if a receiver of 0.4.0 first answers after the timeout](late-send-to-an-old-receiver-fails.md)
- [A call into a lazily conjugated or negated tensor succeeded, and wrote nothing](lazy-conjugate-gets-no-result.md)
- [Two controllers with different etcds both led, and one lifted a confirmed drain](leaders-on-two-etcds-undo-a-drain.md)
- [Destroying a group dropped an irecv whose send was waiting](leaving-drops-a-matched-irecv.md)
- [A rank that was left out got `WEFT_TIMED_OUT` for ever, and so never rejoined](left-out-rank-is-never-told.md)
- [After a restore, a send was answered "saved" and its file was not there](live-backup-confirms-a-missing-file.md)
- [A live `rsync -aAH` hangs while tenants replace their files](live-rsync-hangs.md)
- [A live `tar` stored a file as a link to other bytes](live-tar-links-a-file-to-other-bytes.md)
- [A tenant that removes a file during a live `tar` is locked out after the restore](live-tar-locks-a-tenant-out.md)
- [Under LL128 a GPU could read bytes of an older message](ll128-reads-stale-bytes.md)
- [A lone sender voted out a sound rack, and went on alone](lone-sender-votes-out-a-rack.md)
- [A path with a long queue was reported as passing no data](long-queue-is-named-as-stuck.md)
- [Survivors could not go on if a host was lost before their first collective](loss-before-the-first-collective.md)
- [A death ended an `ElasticJob` whose next attempt ran in inference mode](loss-in-inference-mode.md)
- [A rank found no majority for a last step that the others had finished](loss-in-the-last-barrier.md)
- [A lossy port hid a dead uplink from the only host of its leaf](lossy-port-hides-a-dead-uplink.md)
- [A command whose output met a full disk exited with 0](lost-output-passes-for-whole.md)
- [After a lost root and a split, every rank that repeated its step was excluded](lost-root-and-split-exclude-everyone.md)
- [A broadcast step that failed left arrays half overwritten](lost-root-leaves-a-mixture.md)
- [An empty step met a plain barrier, and ranks then summed different steps](lost-root-meets-a-plain-barrier.md)
- [A lost send was dropped in silence if another with its identity was under way](lost-send-hides-behind-its-identity.md)
- [Of 1,000 files that shared a sound link, hundreds timed out while the others advanced](many-files-time-out-on-a-busy-link.md)
- [Beside a cable at half rate, a small all-reduce on 8 lanes takes over 1.3 times its ideal](many-lanes-delay-a-slow-host.md)
- [One job's many waiting messages delay another job](many-waiting-messages-delay-another-job.md)
- [One lost host ended an `ElasticJob` whose attempt waited for a message in a subgroup](message-in-a-subgroup-ends-an-elastic-job.md)
- [Once the other ranks had left, a rank's messages to itself failed](messages-to-itself-fail-once-others-have-left.md)
- [A mistyped `formerly` could not be corrected, and a second rename renumbered the host](mistyped-formerly-cannot-be-corrected.md)
- [A live copy that was moved into place confirmed a file that it lacked](moved-copy-confirms-a-missing-file.md)
- [Under NCCL, a host with no path gave an error only after 30 minutes](nccl-waits-half-an-hour-for-a-lost-host.md)
- [A new fabric took over the drains of the last one, if its nodes were restarted one at a time](new-fabric-inherits-from-running-nodes.md)
- [A new fabric listed an earlier one's sends as its own failures](new-fabric-inherits-intents.md)
- [A new_group with a short timeout, beside a paused daemon, destroyed the default group](new-group-beside-a-paused-daemon-fails-the-default-group.md)
- [new_group failed on rank 0 if one rank formed the group and left before another had confirmed it](new-group-blames-a-rank-that-did-its-part.md)
- [Under `ElasticJob`, `new_group` waited out its timeout](new-group-hangs-under-elastic-job.md)
- [After a rank had died, new_group waited out its timeout](new-group-misses-a-dead-rank.md)
- [`apply` took a machine's daemon under a new name for the old host, still running](new-name-on-the-same-machine-cannot-be-applied.md)
- [With etcd, a fabric that a new salt had made anew kept the old drains](new-salt-keeps-the-drains-in-etcd.md)
- [After a change of `salt`, hosts waited for ever for one that had been removed](new-salt-waits-for-a-removed-host.md)
- [The ranks of an `ElasticJob` got different weights if they changed while gradients were accumulated](new-wrapper-forgets-used-parameters.md)
- [On a newcomer, `former_rank` never gave -1](newcomer-is-not-told-that-it-is-one.md)
- [The first newcomer ended an `ElasticJob` with sparse optimizer state](newcomer-kills-a-job-with-sparse-state.md)
- [An all-reduce times out if no one host reaches all the others](no-host-joins-the-planes.md)
- [Two notifications ran at once during `weft_disconnect`](notifications-overlap-in-disconnect.md)
- [A confirmed drain was lost after a restore from before 0.3.2, or from over 16 terms ago](old-backup-loses-a-drain.md)
- [A daemon of 0.4.0 was admitted with a wrong salt](old-daemon-with-a-wrong-salt-is-admitted.md)
- [`shrink` left a sound host out for being late many calls before](old-suspect-is-left-out.md)
- [An `ElasticJob`'s old wrappers left hooks and buffers behind](old-wrappers-hooks-stay.md)
- [After its disk was full for a moment, a sender reported a saved file as failed](once-full-disk-makes-saved-sends-failures.md)
- [One PyTorch job took all 256 of a daemon's clients](one-job-takes-all-of-a-daemons-clients.md)
- [One rank's `finally: job.close()` ended a whole `ElasticJob`](one-ranks-close-ends-an-elastic-job.md)
- [One call to a disk that outlasts the timeout fails a send](one-slow-call-counts-as-a-hang.md)
- [The NCCL plugin failed its 2,049th connection](only-2048-of-8192-connections.md)
- [A file between hosts with different payloads blamed the receiver's disk](other-payload-blames-the-disk.md)
- [Transfers timed out although one way out and one way back survived among several planes](out-and-back-by-different-planes-times-out.md)
- [After an outage of the daemon, a receive succeeded with an earlier one's message](outage-shifts-messages-to-the-wrong-receive.md)
- [A receive that overtook in a large transposed matrix timed out](overtaking-in-a-transposed-matrix-times-out.md)
- [A daemon whose folder had been emptied set its own confirmed files aside at its next start](own-files-set-aside-as-unmarked.md)
- [NumPy records with padding were stale after a later collective had ended](padded-records-are-stale.md)
- [The page and the metrics missed what `weft status` fails for](page-and-metrics-miss-problems.md)
- [With two leaders, or a dead standby, the page said "All is well"](page-misses-two-leaders.md)
- [An all-reduce among hosts with no plane in common takes over 1.3 times its ideal](parted-hosts-slow-a-step.md)
- [A receive from any rank that a strided receive has passed is slow, and can time its sender out](passed-receive-is-listed-by-element.md)
- [An advancing collective timed out on a rank whose peers had longer timeouts](patient-peers-time-a-rank-out.md)
- [After a pause of 35 to 68 s, a step idled for up to 50 s more](pause-wraps-timestamps-and-stalls.md)
- [A process that waited to join an ElasticJob failed if its daemon was away for 10 s](paused-daemon-ends-a-waiting-newcomer.md)
- [A host that was paused as a whole woke, and its old checkpoint replaced a newer one](paused-host-wakes-and-replaces-newer.md)
- [After a restart, a job that had ended kept its places for 30 s](places-stay-reserved-for-an-ended-job.md)
- [Some slips in a cabling plan were dropped without a word](plan-lines-are-dropped-in-silence.md)
- [A plane's drain passed to a larger plane that was added in two steps](planes-drain-jumps-to-a-new-plane.md)
- [After its host had moved, a process could form no NCCL communicator](plugin-never-connects-again.md)
- [Polling an uneven all-to-all crashed its process](polled-alltoall-uses-freed-memory.md)
- [A death ended an `ElasticJob` whose attempts polled an older receive in a subgroup](polled-receive-ends-an-elastic-job.md)
- [Python's `done()` hid a send's failure from `weft status`](polled-send-fails-unrecorded.md)
- [Polling more than 64 tags with a limit of 0 never found a waiting send](polling-many-tags-finds-no-sender.md)
- [With hundreds of tags posted, each message took a pass over all of them](posted-tags-take-quadratic-time.md)
- [Posting 16,000 receives with a tag each ran out the timeout](posting-many-receives-times-out.md)
- [A power cut lost an abort's reason, or a success that a peer had yet to hear](power-cut-forgets-outcomes.md)
- [After a power cut, a state directory passed for a live copy](power-cut-makes-an-original-a-copy.md)
- [A premultiplied sum used the old value of a factor that an unfinished call wrote](premul-factor-is-read-too-early.md)
- [A rank that had once printed an error aborted its groups when it ended well](printed-error-aborts-a-clean-exit.md)
- [A host's own probes can fill a cable that crawls](probes-fill-a-crawling-cable.md)
- [A call that ended after the profiler had stopped wrote to freed memory](profiler-stopped-before-a-call-ends-corrupts-memory.md)
- [A vote with no majority held its ranks for over eight timeouts](proposers-in-turn-keep-a-vote-open.md)
- [A question to a dead host made the same question to a live one fail](question-to-a-dead-host-refuses-another.md)
- [A call that waited in the library failed at once if its daemon had been away for as long as its timeout](queued-call-fails-before-its-timeout.md)
- [Receives from any rank timed out while messages streamed in](queued-receives-from-any-rank-time-out.md)
- [A host behind a leaf with a wrong MTU was neither named nor given up](rack-behind-a-wrong-mtu-is-never-given-up.md)
- [Making room for another plane failed running jobs](raising-planes-fails-running-jobs.md)
- [An `ElasticJob` stopped when rank 0 died between admitting and inviting](rank-0-dies-with-the-invitation.md)
- [A receiver with a read-only disk answered "cannot save the file" about a saved one](read-only-receiver-cannot-say-saved.md)
- [A send times out if its receive is behind an all-to-all with a large own part](receive-behind-an-own-part.md)
- [Of two receives from any rank into one tensor, the earlier could land last](receive-from-any-rank-lands-out-of-order.md)
- [A receive from any rank did not notice that every sender's host was lost](receive-from-any-rank-misses-a-lost-host.md)
- [A receive succeeded after its rank had left, and releasing it wrote the buffer](receive-is-delivered-after-destroy.md)
- [20,000 receives into the columns of one matrix timed their group out](receives-into-columns-lock-their-rank-out.md)
- [Two receives into one buffer timed out if blocking sends came in the other order](receives-into-one-buffer-time-out.md)
- [The guide's recipe for one's own steps applied a step that was lost](recipe-for-own-steps-applies-a-lost-step.md)
- [Under `ElasticJob`, a mesh of the default group summed nothing](reconfigured-group-lists-its-first-ranks.md)
- [After a script's own `_reconfigure`, a subgroup broadcast from another root](reconfiguring-leaves-roots-stale.md)
- [A refused send fails the rightful one, whose file is saved](refused-send-fails-a-saved-one.md)
- [With a relative `WEFT_SOCKET`, `new_group` failed once the script had changed its folder](relative-socket-is-lost-after-chdir.md)
- [A group timed out while a rank waited to forward a message that was still arriving](relayed-message-times-out-while-advancing.md)
- [A removed host that booted again got its successor's cable blamed](removed-host-gets-its-successor-blamed.md)
- [A loss that renumbers the ranks fails an `async_save` that is under way in a subgroup](renumbering-breaks-a-save.md)
- [A slow link that was drained and repaired was still called slow](repaired-link-is-still-called-slow.md)
- [A stuck link that was drained and repaired stayed named, and blocked the next drain](repaired-path-stays-named.md)
- [A repeated `weft drain` called the last healthy path safe to work on](repeated-drain-calls-the-last-path-safe.md)
- [A broadcast step that was repeated after a timeout took another rank's bytes](repeated-step-takes-another-root.md)
- [A lossy link is not found while hosts' cables repeat most packets](repeats-hide-a-lossy-link.md)
- [After a key was replaced by hand, a wrong `salt` moved a host's files](replaced-key-excuses-a-wrong-salt.md)
- [A call used freed memory if the script gave its tensor other data meanwhile](replaced-tensor-data-is-freed-under-a-call.md)
- [A brief outage in a step's second try failed the step, or cost a sound host its place](restart-at-the-second-timeout.md)
- [A short restart cost a host its place while it waited for its newcomer](restart-beside-an-absent-newcomer.md)
- [A restart of the sender erased the record of a send that was refused as a mismatch](restart-forgets-a-refused-send.md)
- [Small all-reduces timed out after all daemons had restarted, if two hosts had no plane in common](restart-forgets-that-hosts-are-apart.md)
- [A restart took a sound file back from its consumer, and delivered it again](restart-takes-a-file-from-its-consumer.md)
- [A daemon that had just restarted refused a member's name, or gave it another host's number](restarted-daemon-refuses-a-members-name.md)
- [With the controller dead for good, a restarted host has no path set](restarted-host-has-no-path-set.md)
- [Rank 0 accepted a dead worker's answer, and its successor waited out the timeout](restarted-worker-loses-to-its-predecessor.md)
- [The timeout of a call that waited in the library began again with each restart of its daemon](restarts-put-off-a-queued-calls-timeout.md)
- [Restarts began the unreachable timeout again for `weft_find_sender`, and for a peer that had rebooted](restarts-put-off-a-search-for-senders.md)
- [A vote without a majority never timed out while its daemon kept restarting](restarts-put-off-a-votes-timeout.md)
- [The unreachable timeout began again with each restart of the waiting host's daemon](restarts-put-off-the-unreachable-timeout.md)
- [The first daemon in a live copy emptied a name whose file a consumer had linked](restore-empties-a-linked-name.md)
- [A file on its way was refused after its receiver's state directory was copied](restore-refuses-a-file-on-its-way.md)
- [The first daemon in a live copy took a tenant's whole file from its name](restore-sets-a-whole-file-aside.md)
- [The first daemon in a live copy undid a rename that had finished](restore-undoes-a-finished-rename.md)
- [A broadcast timed out for want of a path that its data did not need](rooted-calls-need-paths-that-their-data-does-not.md)
- [A shared daemon refused to start if another user had left a file in its state directory](roots-note-stops-a-shared-daemon.md)
- [A rotation by the guide's `rsync -p` left a key that the service could not read](rotation-by-rsync-locks-the-daemons-out.md)
- [A rotation that was resumed on another machine never finished](rotation-resumed-elsewhere-is-stuck.md)
- [After an `rsync` of over a day, a file is delivered twice](rsync-of-days-forgets-a-delivery.md)
- [Mending a host's salt hid its confirmed files, and brought older ones back](saved-file-reverts-when-salt-is-mended.md)
- [A rank kept 180 bytes for every tag that it had used](scattered-tags-take-memory.md)
- [NCCL lost the plugin with its last communicator](second-communicator-loses-the-plugin.md)
- [In PyTorch, a second `irecv` never meets its send while the first is put off](second-irecv-waits-for-a-put-off-one.md)
- [A second reading of the tests changed for 0.4.1](second-reading-for-0.4.1.md)
- [After a second restore, a tenant could read none of its files](second-restore-locks-a-tenant-out.md)
- [A later step succeeds on the stale output of a call that had failed](second-step-reads-a-failed-output.md)
- [A failure that its application had seen was listed again after the daemon was stopped](seen-failure-is-listed-after-a-stop.md)
- [Failed sends that their application went on to see pushed an unseen one off the list](seen-failures-push-out-an-unseen-one.md)
- [A send behind a held send timed its group out](send-behind-a-held-one-times-out.md)
- [A send that was lost while its host doubted its `salt` was never reported](send-during-a-doubt-is-unreported.md)
- [A send that had waited for its own hung disk replaced a newer file](send-held-by-a-hung-disk-replaces-newer.md)
- [A send that was called just after its daemon's restart went unreported if its application then died](send-just-after-a-restart-is-unreported.md)
- [Sending a file released the application's POSIX locks on it](send-releases-the-applications-locks.md)
- [A send succeeded although its receive was aborted](send-succeeds-and-its-receive-fails.md)
- [A send that failed because its own daemon was frozen or down was never recorded](send-that-outlasts-a-daemon-is-never-recorded.md)
- [A send whose receiver was moved or replaced went on in silence, or was listed under the successor's name](send-to-a-moved-host-is-stuck.md)
- [A daemon that could open only 1,024 files failed sends, and did not let them wait](sends-fail-for-want-of-descriptors.md)
- [Sources that were locked while they were sent stayed open](sent-sources-stay-open-after-their-locks.md)
- [`ShardedTensor.gather` chose CUDA on a machine with no GPU](sharded-tensor-gathers-on-a-missing-gpu.md)
- [DDP refused complex parameters when its buckets were in shared memory](shared-buckets-refuse-complex-parameters.md)
- [A host that was briefly silent as a step timed out was voted out](short-outage-evicts-a-host.md)
- [After an admission that timed out on some ranks, `shrink` ignored their `held`](shrink-ignores-held-after-a-partial-admit.md)
- [After an admission that timed out, `shrink` returned 2^64 - 1](shrink-reports-a-held-that-nobody-gave.md)
- [After `shrink_group`, the job waited its whole timeout for a second rank that had died](shrunk-group-waits-for-a-dead-rank.md)
- [A side process used its parent's thread-local storage while that still ran](side-process-races-its-parent.md)
- [Under AddressSanitizer, the end of a send could crash its application](side-process-shares-a-sanitizers-stack.md)
- [A host's cable at a quarter of its rate was called blackholed](slow-cable-is-called-blackholed.md)
- [On a slow disk, a daemon that should have refused to start ran on without its disk](slow-disk-swallows-the-refusal-to-start.md)
- [No process could join an `ElasticJob` whose steps took a third of its timeout](slow-steps-keep-a-newcomer-out.md)
- [The scripts for Slurm failed in a job that was requeued, or had several tasks on a node](slurm-scripts-fail-when-requeued-or-given-tasks.md)
- [A small call times out if it begins before the news that two of its hosts have parted](small-call-outruns-the-news.md)
- [A controller with a smaller cabling took a wrong `salt` for everyone's](smaller-cabling-excuses-a-wrong-salt.md)
- [A PyTorch broadcast, gather, scatter or all-to-all could succeed on some ranks although two others differed](some-ranks-succeed-although-others-differ.md)
- [A scenario's result blamed a sound leaf, or plane, for the faults of its ports](sound-leaf-is-blamed-for-its-ports.md). A scenario's result blamed a sound leaf for the faults of its ports.
- [An asynchronous sparse sum stood outside its group's order](sparse-sum-is-out-of-order.md)
- [A spawned rank always ended as if by sys.exit()](spawned-rank-ends-as-if-by-sys-exit.md)
- [Cabling hosts to a new, larger plane renumbered the live one](staged-plane-renumbers-the-live-one.md)
- [A small call times out if a host's port heals just as its other one dies](stale-verdict-stops-forwarding.md)
- [A stall of an idle daemon kept it from catching up after the next](stall-while-idle-stops-catching-up.md)
- [A healed link stayed out of use on a machine that stalls](stalls-keep-a-healed-link-out.md)
- [A standby with a wrong salt took the lead, and kept it](standby-with-a-wrong-salt-keeps-the-lead.md)
- [Processes that are starved of CPU can report sound links as failed](starved-hosts-blame-sound-links.md)
- [A sender that is short of CPU puts over 40% of its data on one of four equal spines](starved-sender-herds.md)
- [`weft status` aborted while the controller was still of 0.3](status-aborts-before-the-controller-is-upgraded.md)
- [`weft status` called the first host to finish late, and named bystanders of a send](status-blames-the-first-to-finish.md)
- [The status gave the names and paths of users' failed sends to whoever reached the controller's port](status-gives-file-names-to-anybody.md)
- [A step that summed a buffer and broadcast it left other bits on the root](step-leaves-the-root-other-bits.md)
- [A step in place overwrote the buffer of an earlier send, so the message held the sum](step-overwrites-an-unfinished-send.md)
- [A step succeeded on the stale output of a call that had failed](step-reads-a-failed-output.md)
- [A step returned the sum of the one that had failed before it](step-returns-the-last-steps-sum.md)
- [A clean stop was not marked after the records were removed under the daemon](stop-is-not-marked-after-a-removal.md)
- [A daemon that stopped after a restore vouched for the restored copy](stop-vouches-for-a-restored-copy.md)
- [The copy of a stopped daemon doubts some sends that it has confirmed](stopped-copy-doubts-confirmed-sends.md)
- [One stuck host port got sound spine paths named](stuck-port-blames-sound-spines.md)
- [A stuck data queue went unnamed, and a drain took the last path](stuck-queue-goes-unnamed.md)
- [A shrunk subgroup, and one of Gloo's, broadcast from another root](subgroups-table-names-another-root.md)
- [One step told its survivors of different losses, sizes and ranks](survivors-hear-different-outcomes.md)
- [Survivors voted out sound hosts, and kept the faulty one](survivors-keep-the-faulty-host.md)
- [A send on a host that had been suspended replaced a newer file](suspended-hosts-send-replaces-a-newer-file.md)
- [A live backup during the hourly sweep lost receipts that were days old](sweep-hides-receipts-from-a-backup.md)
- [After a plain `tar`, the daemon is locked out of folders that a tenant made](tar-locks-the-daemon-out.md)
- [Under umask 002, a tenant could overwrite the daemon's path set](tenant-can-write-the-daemons-path-set.md)
- [One tenant's aborted groups swelled `memberships` to 128 MB, and slowed each restart](tenant-swells-memberships-and-delays-restarts.md)
- [A tenant took the port of a node that was down](tenant-takes-a-port.md). A tenant takes the port of a daemon that is down.
- [A tenant's send did not resume without its application](tenants-file-needs-its-application.md)
- [A tenant's thousands of groups made a host forget how another's operation had ended](tenants-groups-push-out-anothers-outcome.md). A tenant's groups push out another's outcome.
- [A tenant that joined and left large groups grew the daemon by gigabytes, which stayed](tenants-ranks-stay-in-memory.md)
- [One tenant's waiting votes made another tenant's step fail](tenants-votes-hold-up-anothers.md)
- [A tenant's 8,192 waiting groups took the whole packet thread](tenants-waiting-groups-take-the-packet-thread.md)
- [The test of a send beside an unnoticed restart failed by chance](test-of-an-unnoticed-restart-raced.md)
- [The test of a returning client's place failed by chance](test-of-returning-clients-raced.md)
- [The test of descriptors that never close failed by chance](test-of-stuck-closes-let-go.md)
- [A timeout named the wrong host](timeout-names-the-wrong-host.md)
- [A worker that failed before `init_process_group` cost torchrun all its restarts](torchrun-agents-part-after-an-early-failure.md)
- [A host whose rack was cut off joined every round of an elastic torchrun](torchrun-keeps-a-host-of-a-cut-rack.md)
- [A torchrun that started while its daemon was down stopped a running job](torchrun-takes-in-a-host-without-a-daemon.md)
- [A daemon could die as it started, on a record that a power cut had torn](torn-failure-record-stops-the-daemon.md)
- [`weft trace` showed a path in use to a port that the destination lacked](trace-shows-a-path-without-a-cable.md)
- [Beside the holder of ports, two daemons for one host could both start](two-daemons-for-one-host.md)
- [Two hosts ran in one folder, and destroyed each other's files](two-hosts-share-a-reused-folder.md)
- [A standby without the `id` led beside the leader, and lifted its drains](two-leaders-undo-a-confirmed-drain.md)
- [A send that nobody waited for failed if its daemon restarted before the first answer](unanswered-send-fails-at-a-restart.md)
- [A first plan that was never applied made `weft drain` take another spine](unapplied-plan-makes-drain-take-another-spine.md)
- [All-reduces timed out between hosts that a missing cable or dead uplinks had parted](uncabled-port-counts-as-a-common-plane.md)
- [A send that was not flushed left no record if its host went down](unflushed-send-vanishes-in-a-power-cut.md)
- [Two kinds of death still cost a group its whole timeout](unheard-ticket-costs-a-timeout.md)
- [A call ignored its unreachable timeout behind an earlier call that had none](unreachable-timeout-ignored-behind-a-call.md)
- [A tenant's memory counted for good if inotify had refused to watch it](unwatched-memory-counts-for-good.md)
- [`weft up` called a fabric up just before its daemons refused their disks](up-does-not-wait-for-disks.md)
- [A backup that was updated by the guide brought back consumed files](updated-backup-keeps-consumed-files.md)
- [An upgrade from 0.3 that reached a receiver long before its sender dropped a half-sent file](upgrade-drops-a-half-sent-file.md)
- [A host cannot be upgraded from 0.4.0 under its running jobs](upgrade-turns-away-running-jobs.md)
- [Memory from `memfd_secret` was refused as unusable](usable-memory-is-refused.md)
- [A vote does not release an attempt that waits for another thread's call](vote-leaves-a-threads-call-waiting.md)
- [`admit` and `shrink` waited for an unreachable host without naming it](vote-names-no-unreachable-host.md)
- [A vote waited its whole timeout for a newcomer that had died](vote-waits-for-a-dead-newcomer.md)
- [A death stalled an `ElasticJob` that waited for a subgroup's message of the attempt before](wait-for-an-earlier-attempts-message.md)
- [Waiting for a collective that had overtaken a small one took up to a second](wait-for-the-last-collective-oversleeps.md)
- [Thousands of calls that only waited, each in its own queue, made another job time out](waiting-queues-swamp-the-daemon.md)
- [Where the recorded holes in security stand, at 0.4.1](where-the-holes-in-security-stand.md). Where the recorded holes in security stand.
- [With a wrong clock, a restarted host accepted a recorded packet once more](wrong-clock-admits-a-replay.md)
- [Small sums time out if a wrong MTU parts two hosts](wrong-mtu-parts-two-hosts.md)
- [In a group that had shrunk, a step with a root out of range passed the others' plain barrier](wrong-root-passes-a-barrier.md)
- [A wrong salt on the controller's machine hid a confirmed file, and brought an older one back](wrong-salt-beside-the-controller-brings-an-older-file-back.md)

## Bugs of 0.4.1

- [A daemon kept every tagged message of groups that had ended](ended-groups-keep-every-tag.md). A daemon with 16 lanes grew by 83 MB in a storm. A third of that was as good as a leak, and had nothing to do with lanes.
- [Lossy links pass their probation](lossy-links-pass-their-probation.md). A link that still lost came back into use, between two bursts or after 32 lucky probes.
- [A power cut and an early clock made a later copy confirm a file that it lacked](power-cut-and-early-clock-mislead-a-copy.md). It was found by reading, in the [rule for copies](../one-rule-for-restored-copies.md) that was to replace that release's.
- [A daemon with eight lanes and four planes grew by 66 MB](receive-buffers-fill-slowly.md). It was no leak: bursts were filling 32 buffers of 2 MiB for the first time.

## Bugs of 9d21989: PyTorch and Python

- [F12, F13: timeouts of one call, and the last work of a group](f12-timeouts-and-endings.md). A call's own timeout counts, a receive's runs from when it is asked for, and destroying a group lets its work end.
- [F23: a clock past 2116](f23-a-clock-past-2116.md). A host whose clock was far ahead could talk to nobody.
- [F23: a late rank got less than the timeout](f23-a-late-rank.md). Hosts gave up before the timeout, so that the best informed was first. Now the others wait longer.
- [F11, F23: a connection for every process group](f23-many-process-groups.md). Process groups share connections beyond the eighth, and wait for a daemon that restarts.
- [F27: a tenant's ranks run out of requests](f27-a-tenants-ranks-run-out-of-requests.md). Eight busy ranks now fit in a tenant's requests. Open: many more do not.
- [H10: a rank that is gone, on a new tag](h10-a-rank-that-never-joined.md). All ranks join an idle group at the start, and what it hears is passed on to tags and monitored barriers.
- [H13: one cut cable stopped all training](h13-the-largest-part-goes-on.md). Under torchft all replicas try the same hosts, and those outside the largest part stay away.
- [H14, H15: closing at any moment](h14-closing-at-any-moment.md). A group is destroyed by its last user, and nothing that a signal interrupts stays locked.
- [Sends that were left to a frozen daemon were lost unnoticed](h50-sends-left-to-a-frozen-daemon.md). Sends that were left to a frozen daemon were lost unnoticed, beyond what a socket or a tenant's share holds.
- [A forked rank that returned counted as dead](n-a-forked-rank-that-returned.md). A child of multiprocessing runs no exit handler, and so counted as dead.
- [A gather of more than 257 ranks timed out while it advanced](n-a-gather-beyond-the-window.md). Ranks that the root's window had not reached timed out while it advanced.
- [A host that was sending 1,024 files refused more](n-a-host-that-sends-too-many-files.md). A send beyond the 1,024th was refused, and now waits its turn in its client.
- [A listener was given its own host as its caller's](n-a-listener-was-its-own-caller.md). `weft_find_caller` gave a listener that had joined its own host.
- [A long gather failed the next collective](n-a-long-gather.md). Its messages were no progress for a rank that had gone on, so the ranks now end it together.
- [A receive that nobody waited for aborted a collective](n-a-receive-that-aborted-a-collective.md). When its peers had left, an `irecv` aborted a group whose last collective was still finishing.
- [A poll took away the timeout of the first wait](n-a-wait-after-a-poll.md). After `is_completed()`, a message's first wait did not get its timeout.
- [A PyTorch call that raised had overwritten its input](n-an-error-and-an-overwritten-input.md). Results that may yet be refused wait in stand-ins.
- [Sends of files that never left the library](n-files-that-never-left-the-library.md). Sends of files were dropped if their client disconnected while its daemon was down or frozen.
- [A call that found no memory did not wait its turn](n-no-memory-for-a-call.md). A call that found the connection's memory full aborted its group, and now waits its turn.
- [A call that waited for memory delivered others' results out of order](n-results-out-of-order-for-want-of-memory.md). Calls that are ended to make room are now ended in order.
- [Sends took every request, and no receive could start](n-sends-took-every-request.md). Sends took all of a connection's requests on both ranks, so that no receive could start.
- [DistributedDataParallel's built-in FP16 hook failed an assertion](n-the-built-in-fp16-hook.md). It cannot read a future from Python, so its Python form is registered instead.
- [The PyTorch backend drew from the script's generator](n-the-scripts-own-draws.md). Ranks with one seed shuffled differently, with no error.
- [An even all-to-all ran under an earlier call's timeout](n-the-timeout-of-an-earlier-call.md). An even all-to-all took the timeout that an earlier call had left in its channel.
- [W4, H11: callbacks that start collectives, or wait for them](w4-the-order-of-callbacks.md). A thread that has taken a future starts its next collective after that future's callbacks, which have threads of their own.
- [W5, W8: what work says of itself](w5-failed-work.md). Failed work raises from `is_completed()`, and the two methods that PyTorch answers itself are wrapped. Futures hold whole outputs.
- [W6: calls that were half done](w6-calls-that-were-half-done.md). Every call is checked before any is started, and what does not fit waits its turn.
- [W7: different collectives were not told apart](w7-different-collectives.md). Each collective that Weft has no operation for begins with its own empty one.

## Bugs of 9d21989: clients and departures

- [F10: a client's addresses fragmented](f10-addresses-fragment.md). Addresses are handed out in turn only within the first 4 GiB.
- [F11: a daemon's restart failed NCCL's next client](f11-nccl-connects-during-a-restart.md). The plugin waits for a daemon that it has met before.
- [H12: NCCL was not told of a peer that was gone](h12-nccl-and-a-peer-that-is-gone.md). A ledger of ranks outlives the daemon, a listener joins a group at once, and no call waits for the daemon.
- [H16: a forked child could hang in weft_group_create](h16-a-child-of-fork.md). Every global lock has a fork handler, registered as the library is loaded.
- [H17: resource limits killed the application](h17-resource-limits.md). What a frozen daemon would make the library need is taken when a buffer is allocated.
- [H2: a rank that left hung every other host](h2-a-rank-that-leaves.md). A departed rank's host answers for it, and whoever waited fails the group for all.
- [A busy job pushes out a success](n-a-busy-job-pushes-out-a-success.md). The log of successes holds runs, so a busy queue needs one entry.
- [A group that had failed worked again after a restart](n-a-failed-group-that-came-back.md). Only a failed operation carried a group's failure over a restart of the daemon.
- [A failure during a short outage was never told](n-a-failure-during-an-outage.md). A failure was announced for a few round trips, and is now repeated until each host has heard.
- [A client that left in good order was called dead](n-a-leave-that-found-no-room.md). A client of 600 groups that disconnected under a paused daemon was called dead.
- [`weft send` failed when its own daemon paused for a second or two](n-a-question-that-failed-the-send.md). `weft send` asked after its progress with a timeout of 1 s, which a pause of the daemon turned into a failure.
- [Operations posted in advance timed out at a second restart](n-a-queue-at-its-second-restart.md). A new daemon forgot a queue's progress if its first operation ended before the next was read.
- [A call that was refused still counted, and its retry met another](n-a-refused-call-that-counted.md). A subset counted before it was formed, so a retry joined another group and got a wrong sum.
- [A short timeout was ignored beside or behind a long one](n-a-short-timeout-behind-a-long-one.md). A host's operation had the timeout of its first rank, and a call that was not running had none.
- [An abort was lost if its rank left during a restart](n-an-abort-lost-with-its-rank.md). The library kept only the successes of a group that it had left.
- [An outage that never ended](n-an-outage-that-never-ended.md). An idle client counted its daemon's next outage from the last one.
- [Departures that no daemon had read were forgotten](n-departures-that-nobody-read.md). The library forgot departures that a frozen daemon had not read.
- [Many groups freeze a restart](n-many-groups-freeze-a-restart.md). Each join walked all groups, and after a restart all ranks join at once.
- [Recursive doubling had too small a workspace](n-no-room-for-recursive-doubling.md). The library lent too little for a large tensor, and the group failed.

## Bugs of 9d21989: files

- [F1, F2, H8: slow and busy disks failed files, and a hung one did not](f1-slow-and-busy-disks.md). Files timed out on slow and busy disks and while they were hashed, and a hung source outlasted its timeout.
- [Many senders' offers crowded out their files](f7-offers-crowd-out-files.md). Many senders' offers crowded out their files.
- [Questions about old transfers used up a daemon's descriptors](h6-questions-use-up-descriptors.md). Questions about old transfers used up descriptors.
- [A call about a file obeyed another call's timeout](h7-one-timeout-for-all-callers.md). A call about a file obeyed another call's timeout, or was given an old failure.
- [A hung state directory kept a daemon from starting](h9-hung-disk-blocks-a-restart.md). A hung state directory kept a daemon from starting.
- [A file never timed out while its sender's daemon kept restarting](n-a-files-sender-keeps-restarting.md). The slot keeps a file's headway, so restarts of its own daemon put off no timeout.
- [A hello that was never sent](n-a-hello-that-was-never-sent.md). A client whose user had too many descriptors in flight never reconnected.
- [A request that failed only once](n-a-request-that-failed-once.md). A C++ request threw once, and then said that it had ended well.
- [A source that was rewritten before a daemon looked](n-a-source-rewritten-early.md). A source that was rewritten before a daemon looked at it was saved with the new bytes.
- [A source without its path](n-a-source-without-its-path.md). A restart failed a send whose application still waited, if the source had moved or had no path.
- [A strided input under its output](n-a-strided-input-under-its-output.md). An error could leave such an input overwritten.
- [Answers that pile up](n-answers-that-pile-up.md). A busy receiver queued an answer for every repeated offer, ahead of other users'.
- [Cancelled, but seen](n-cancelled-but-seen.md). After a power cut, a file that had appeared could be called cancelled.
- [Closed standard descriptors](n-closed-standard-descriptors.md). A process whose standard output was closed printed into its buffers.
- [Fields of a record array](n-fields-of-a-record-array.md). Receiving into some fields of a record array overwrote the others.
- [What a failed sync had left in the cache was believed](w11-believed-after-a-failed-sync.md). After a failed sync and a restart, what was never written was believed.
- [An upgrade from 0.1.0 let an earlier send follow a later one](w19-notes-of-the-first-release.md). An upgrade from 0.1.0 let an earlier send follow a later one.

## Bugs of 9d21989: health and steering

- [An interface with a new index](f14-interface-with-a-new-index.md). A daemon never used an interface again that came back with another index.
- [A restart behind a crawling cable](f15-restart-behind-a-crawling-cable.md). Dead packets held new ones up for a whole timeout.
- [Probes fill the last path](f16-probes-fill-the-last-path.md). Probes filled a last path that crawled, and data got none of it.
- [A clean path unused](f17-a-clean-path-unused.md). Data kept to an unlabelled path that carried none of it.
- [A stuck data queue](f18-a-stuck-data-queue.md). A link that dropped only the data class was never found.
- [One spine among many](f19-one-spine-among-many.md). The one path that worked was found, or asked, too seldom.
- [A direction that no train had measured was called too slow](n-a-bunched-detour.md). A direction that no train had measured was called too slow for what its reverse explained.
- [A file got only one lane's share of the link](n-a-file-got-one-lanes-share.md). The tenth that is left to probes paced each lane to its own part of the link.
- [A last acknowledgement behind the opens](n-a-last-acknowledgement-behind-the-opens.md). An operation that ended sent it to the back of a choked link's queue.
- [An acknowledgement that nobody got put off a timeout](n-an-acknowledgement-into-the-dark.md). A woken host counted its timeout from an acknowledgement that nobody got.
- [Gray for a full queue](n-gray-for-a-full-queue.md). Probes that a full priority queue dropped got a sound cable marked gray.
- [Replayed probes kept a healed link out of use](n-replayed-probes-held-a-probation.md). Replays passed for a growing queue, so a healed link stayed out of use.
- [The ninth detour](n-the-ninth-detour.md). A sound direction was called blackholed, because its only sound detour was never tried.
- [The contenders of a leaf](t1-contenders-of-a-leaf.md). An all-to-all overloaded the links that a leaf had left.
- [T10: the promises about time, with many hosts on one machine (open)](t10-many-hosts-on-one-machine.md). Open: at 4 Mb/s one packet outlasts the 5 ms.
- [T11: simulated steps over 1.3 (open)](t11-simulated-steps-over-the-limit.md). Open: five cases in which a step takes over 1.3.
- [A woken host missed the news](t13-a-woken-host-missed-the-news.md). A daemon that was frozen sent data on a link that had failed meanwhile.
- [Sound links and hosts blamed](t14-sound-links-and-hosts-blamed.md). Busy hosts were called slow, and unshaped links were marked lossy.
- [Mild loss both ways](t15-mild-loss-both-ways.md). A cable that lost 0.5% each way was neither named nor failed.
- [Trains that shapers pass whole](t16-trains-that-shapers-pass-whole.md). On kernel switches a cable that crawled both ways was not found.
- [T18: verdicts among many faults](t18-verdicts-among-many-faults.md). Open: a blackhole can go without a verdict, and the sound direction be blamed.
- [Stamps before the sort](t2-stamps-before-the-sort.md). The native NIC sorted a batch after stamping it, so a sender herded onto one spine.
- [Drift taken for length](t3-drift-taken-for-length.md). Clock drift kept a repaired link unused.
- [T4: the second direction of a lossy cable](t4-the-second-direction.md). Data avoids a direction that is in doubt. Open: where another lossy link explains its losses.
- [A crawling link readmitted](t5-a-crawling-link-readmitted.md). A link that still crawled passed its probation.
- [T7: a link that foreign traffic fills](t7-a-link-that-foreign-traffic-fills.md). Drops were ignored while all queues were long. Behind very shallow buffers that was not enough.
- [T8: probes and the slowest host](t8-probes-and-the-slowest-host.md). Probes took a quarter of one host's link, which alone broke 1.3. A first mend made verdicts too slow.
- [T9: `run-timing` overloads a link for over 2 ms](t9-overload-on-processes.md). Data kept the last hop full, and probes came on top. Now it leaves them a tenth.

## Bugs of 9d21989: names, secrets and tenants

- [F35: a restore without access lists](f35-a-restore-without-access-lists.md). Open: a tenant is locked out of its old subfolders.
- [Dropped for recalling too much](n-dropped-for-recalling-too-much.md). Successes beyond the budget are forgotten, and their client stays.
- [Turned away after a restart](n-turned-away-after-a-restart.md). A new daemon keeps the places that each user had.
- [S1, S2 and S4: the key, received files and the bundle were open to other users](s1-state-root-and-modes.md). Who may own a state root, who may enter a node's folder, and who owns the bundle.
- [S10: a tenant took its host's link](s10-a-tenant-takes-the-link.md). Packets out of turn and control packets were on nobody's account.
- [S11: twelve user ids took every place for clients](s11-many-user-ids.md). One user's many ids have one share, and newcomers have a reserve.
- [S12, first half: a reason for an abort forged lines of `weft status`](s12-forged-lines-of-status.md). A tenant's words become one line without control characters.
- [S6: a tenant hung the host's only disk thread](s6-tenant-hangs-the-disk.md). Opening a FIFO can wait for ever, so only regular files are opened.
- [S7: descriptors that never closed locked everybody out, and kept the daemon from ending](s7-descriptors-that-never-close.md). Tenants' descriptors are closed on their own account, and last by another process.
- [S8, F8 and F9: a tenant's share of the disk was counted wrongly](s8-tenants-share-of-the-disk.md). A hard link counts a tenant's file wherever it goes.
- [S9, first half: a tenant has memory charged to the daemon](s9-memory-charged-to-the-daemon.md). A check for holes would not be enough, so the daemon counts those that it fills.
- [W1: a file for a host that was not in the plan was saved on another](w1-file-on-the-wrong-host.md). A name that the plan lacked was read as a number.
- [W9 and W10: renaming a host lost its records, or gave it another's](w9-renamed-host-forgets.md). A renamed host finds its folder by itself, and cannot take the name of another.

## Bugs of 9d21989: plans and groups

- [F3, and half of S9: waiting for room](f3-waiting-for-room.md). In a large group, a few operations in flight failed it; schedules that waited were charged to nobody.
- [N: one slow detour](n-one-slow-detour.md). A link was called slow for what one detour showed.
- [The other half of S12: local work in turns](s12-local-work-in-turns.md). Local work was bounded for each operation, and not for each turn of the loop.
- [W17, W18: the roll call](w17-roll-call.md). A rank that came back was accepted if it used the other kind of operation; the soak never ran the rule that keeps it out.
- [W2, W3: hosts that choose differently](w2-hosts-that-choose-differently.md). Hosts whose settings differ gave a wrong sum with success.

## Bugs of 9d21989: the controller and keys

- [The control plane at 16,384 hosts](control-at-size.md). Plans in parts, polls paced by answers, and reports in shares and samples, for 16,384 hosts.
- [`weft init` put hosts on the wrong machines](f22-init-misplaced-hosts.md). `weft init` put hosts on the wrong machines when standbys had their own.
- [A dead host took every request for the plan](h18-a-dead-host-took-the-request.md). A controller with an old cabling never caught up if one host died just then.
- [A leader that no host could hear kept the lease](h19-a-useless-leader.md). A leader that no host could hear kept the lease for ever.
- [The controller had a data race at every apply](h20-a-race-at-every-apply.md). An operator's thread rebuilt the socket's table of addresses while the loop read it.
- [A backup erased a confirmed drain](n-a-backup-erased-a-drain.md). The drains and undrains of two histories are merged.
- [A launcher could start no node once its bundle was unpacked anew](n-a-bundle-unpacked-anew.md). Its launcher then ran the loader in place of the program.
- [A rebuilt controller took the fabric for new](n-a-copied-mark-of-a-new-fabric.md). Commands remove `new-fabric` from their own copy of the directory.
- [`weft status` said nothing of a standby that could not take over](n-a-dead-standby-went-unnamed.md). `weft status` exited 0 with a standby that was dead or without etcd.
- [A drain left only a silent path](n-a-drain-left-only-a-silent-path.md). `weft drain` took the last path that delivered data.
- [A drain passed to another spine](n-a-drain-went-by-number.md). Drains follow their switches through a change of cabling.
- [A drained path won a search by luck](n-a-drained-path-won-by-luck.md). A lossy cable of a host put data on a drained link.
- [A first cabling plan cut the controller off](n-a-first-plan-cut-the-controller-off.md). A first cabling plan gave running hosts a port on which they did not listen.
- [A late disk lost a drain](n-a-late-disk-lost-a-drain.md). A host dropped a saved drain that its disk gave late.
- [A host that never ran became a member](n-a-member-that-never-ran.md). Members are not taken from a copy with an earlier cabling.
- [A missing cabling.toml undid the cabling](n-a-missing-cabling-file.md). A controller without `cabling.toml` replaced the cabling by a full grid.
- [A new fabric obeyed the last one](n-a-new-fabric-on-old-disks.md). A saved config names its fabric.
- [A purge of the package deleted received files](n-a-purge-took-received-files.md). A fabric without `--state-root` kept them in `/etc/weft`.
- [A replaced host passed for its successor](n-a-replaced-host-passed-for-its-successor.md). A host says who it is, and the controller names one that is not who the cabling says.
- [A trace called a dead cable usable](n-a-trace-without-telemetry.md). A trace asks for telemetry if nobody is gathering it.
- [A verdict on no path](n-a-verdict-on-no-path.md). A link that no host probes any more was reported as failed for ever.
- [An overtaken order was confirmed](n-an-overtaken-order-was-confirmed.md). `weft drain` called a spine safe that another operator had undrained.
- [An update that was not applied broke `weft up`](n-an-update-that-was-not-applied.md). The launcher waits only for hosts that are in force, and restarts a host as itself.
- [Four faults that were first known only by reading](n-four-leads-in-the-control-plane.md). Too large a plan, a hung etcd, a new leaf behind a drain, and an earlier fabric's sends.
- [Commands went by a cabling that was not in force](n-names-from-the-wrong-cabling.md). `trace` followed another host, `drain` refused a spine, and a renamed host could not send.
- [Orders that waited for a dead host held the controller](n-orders-that-outlived-their-commands.md). Orders have threads of their own, and stop waiting when nobody listens.
- [An earlier send replaced a later one's confirmed file](n-saved-by-equal-bytes.md). A send that was saved by finding its bytes under the name kept no earlier send out.
- [The files to copy left out `salt`](n-the-salt-was-not-listed.md). A new fabric that was set up by the documents obeyed an earlier one's drains.
- [Two options were not checked](n-two-bad-options.md). `--payload 4GiB` crashed `weft init`, and an empty `--id` was called cancelled.
- [Two leaders after a key was replaced by hand](n-two-leaders-after-a-key-by-hand.md). A controller follows the fabric to its new name in etcd.
- [The token went to whoever listened](s3-the-token-went-to-any-listener.md). The commands handed the operator's token to whoever listened on the controller's port.
- [One replayed poll stopped a host's jobs](s5-a-replayed-poll.md). A replayed poll stopped a host's jobs, and strangers could have hosts polled without limit.
- [A controller with an old or empty disk undid confirmed orders](w12-serving-before-catching-up.md). A controller with an old or empty disk erased a drain, confirmed one too soon, and put a cabling in force that nobody had applied.
- [An operator's stale files undid a rotation and a cabling](w13-an-operators-stale-copy.md). A second operator's stale files brought back a retired key and a removed spine.
- [A power cut undid a confirmed rotation](w14-a-power-cut-undid-a-rotation.md). Nodes confirmed a key file that was only in the page cache.
- [A rotation reported success and kept the key](w15-a-rotation-kept-the-key.md). `weft key rotate` reported success and kept the key.
- [A late save rolled etcd back](w16-a-late-save-in-etcd.md). A save that a paused member of etcd served late replaced later ones.
- [An upgrade from 0.1.0 forgot the record in etcd](w19-an-upgrade-forgot-etcd.md). After an upgrade from 0.1.0 the record in etcd was not found, and an old standby could lead.

## Bugs of 9d21989: the transport

- [F20: within one leaf the round trip only rose](f20-a-round-trip-that-only-rises.md). Within one leaf the measured round trip only rose.
- [F21: soak seeds that were known to fail](f21-known-soak-seeds.md). Opens and challenges waited behind other packets, a full priority queue failed a sound link, and two errors named the wrong host.
- [F4: side lanes forgot their successes](f4-side-lanes-forget-successes.md). Side lanes forgot their successes in a long job.
- [F5: in a large group, progress on most hosts was never heard](f5-progress-in-large-groups.md). In a large group, nobody asked most hosts about their progress.
- [F6: a waiting sender slept through its receiver's restart](f6-a-sender-sleeps.md). A waiting sender slept through its receiver's restart.
- [H1: a lane's lock was taken twice](h1-a-lane-locked-twice.md). A lane's lock was taken twice, and the daemon stopped for good.
- [H3: while a daemon kept restarting, nothing timed out](h3-a-restart-is-no-progress.md). A restart or a change of plan counted as progress.
- [H4 and H5: many operations swamped a daemon](h4-many-operations-swamp-a-daemon.md). Each packet, query and poll cost a look at every waiting operation, under every lane's lock.
- [A daemon that had restarted twice blamed itself for a peer's loss](n-a-restarted-daemon-blamed-itself.md). A daemon that had restarted twice blamed itself for a peer's loss.
- [T12: a stalled group's warnings flooded the fabric](t12-a-storm-of-warnings.md). A host forgot that it had warned, and warned again without end.

## Bugs of 9d21989: the whole

- [Where each bug stands, at 0.4.0](where-each-bug-stands.md). Which are mended, and of the rest whether a mend was tried.
