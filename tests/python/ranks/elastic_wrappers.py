"""Elastic jobs that make a new wrapper in unusual settings. The arguments are as for new_ranks.py."""
import functools
import os
import sys

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from elastic_gradients import Sum, step_with_a_death
from new_ranks import ME, SIZE, STORE, meet
from weft.torch_backend.elastic import ElasticJob


def train_through_a_change(has_newcomer: bool, delays: bool) -> None:
    """The last rank comes or goes."""
    model = torch.nn.Sequential(*(torch.nn.Linear(1, 1, bias=False) for _ in range(2)))
    for each in model.parameters():
        torch.nn.init.ones_(each)
    options = {"delay_all_reduce_named_params": [("1.weight", model[1].weight)], "param_to_hook_all_reduce": model[0].weight}
    meet("started", range(SIZE))
    if has_newcomer and ME == SIZE - 1:
        STORE.wait(["founded"])
    job = ElasticJob(STORE, SIZE - has_newcomer, model,
                     wrap=lambda model: DistributedDataParallel(model, init_sync=False, **options if delays else {}))
    final_size, is_done = SIZE - (not has_newcomer), False
    while not is_done:
        if not has_newcomer and job.step == 2 and ME == SIZE - 1:
            os._exit(0)
        with job.attempt() as parallel:
            model.zero_grad(set_to_none=has_newcomer)
            parallel(torch.tensor([6.0 * ME])).backward()
            size = dist.get_world_size()
        is_done = job.commit() and size == final_size
    assert [each.grad.item() for each in model.parameters()] == [3 * (final_size - 1)] * 2
    job.close()


def delayed_sums_and_a_death() -> None:
    train_through_a_change(has_newcomer=False, delays=True)


def delayed_sums_and_a_newcomer() -> None:
    train_through_a_change(has_newcomer=True, delays=True)


def python_reducer_and_a_newcomer() -> None:
    torch._dynamo.config.optimize_ddp = "python_reducer"
    train_through_a_change(has_newcomer=True, delays=False)


def death_in_inference_mode() -> None:
    job = ElasticJob(STORE, SIZE, model := Sum())
    assert step_with_a_death(job)
    if ME == SIZE - 1:
        os._exit(0)
    while job.step < 2:
        with torch.inference_mode(), job.attempt():
            dist.barrier()
        job.commit()
    assert step_with_a_death(job) and model.terms[0].grad.item() > 1.9
    job.close()


def death_after_an_evaluation() -> None:
    """The gradients have been summed, and must not change. Half of the smallest number is zero."""
    wrap = functools.partial(DistributedDataParallel, init_sync=False, find_unused_parameters=True)
    job = ElasticJob(STORE, SIZE, model := Sum(), wrap=wrap)
    summed = torch.tensor([2.0**-149, 0.1, torch.nan])
    for term, gradient in zip(model.terms, summed):
        term.grad = gradient.clone()
    while job.step < 3:
        if job.step == 1 and ME == SIZE - 1:
            os._exit(0)
        with job.attempt() as parallel, torch.no_grad():
            parallel(3)
        job.commit()
    assert torch.stack([each.grad for each in model.terms]).view(torch.int32).equal(summed.view(torch.int32))
    job.close()


if __name__ == "__main__":
    globals()[sys.argv[1]]()
