# A path with a long queue is reported as passing no data

**Open.** An outside test of the core found it on kernel switches. It breaks P303 and P307. Foreign traffic kept 25 ms in a link's data queue, which dropped nothing. Beside all-reduces of 8 KB, `weft status` said within 3 s that the path "passes probes but no data", and a drain was refused. Planes show it too. Calls of 2 MB and a queue of 8 ms do not.

**Cause.** [The mend for stuck queues](stuck-queue-goes-unnamed.md) counts a scout as missing once its stream's data has arrived another way. This queue outlasts every short stream, so no receipt ever counts. 0.4.0 has no such report. The mend stays, since without it a drain takes the last path.

**No mend has been tried.** A receipt would have to outlive its stream.

**Test.** `tests/open_bugs/long_queue_is_named_as_stuck.py` is expected to fail.
