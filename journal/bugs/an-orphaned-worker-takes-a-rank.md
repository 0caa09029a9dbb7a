# A worker of an earlier round of torchrun took a rank in the next round's group

> **Bugs of 0.4.0.**

An outside test of the PyTorch backend found it. An agent was killed while its worker waited to form the group. The next round had two nodes and the same store, the orphan answered first, and a mean of ones came out as 0.833.

**Cause.** A rank answered any offer in the store.

**Mend.** An offer names its group's size and the rendezvous's round, which the agent gives its workers in `WEFT_TORCHRUN_ROUND`. A rank answers only one that has its own. The round counts only for a group of all of torchrun's workers, since torchft's replicas have rounds of their own.

The same test found that an agent never renewed its store if Weft was only a `new_group` beside another backend. Any group of all the workers now tells the agent that they have met.

**Tests.** `test_a_worker_of_an_earlier_round_takes_no_rank` and `test_an_agent_hears_of_a_group_of_all_workers_beside_another_backend` in `tests/python/test_torch_forming.py`.

**Cost.** Two more requests to the store for each rank. A static rendezvous has no rounds, so there only the size is compared.
