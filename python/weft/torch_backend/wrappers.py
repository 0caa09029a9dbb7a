"""What DistributedDataParallel leaves undone, since it expects to be a model's only wrapper for good."""

from typing import Sequence

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel


def remove_hooks(parallel: DistributedDataParallel) -> None:
    if not getattr(parallel, "_delay_all_reduce_all_params", False):  # It has no reducer then.
        parallel._remove_autograd_hooks()
    for handle in getattr(parallel, "_accum_grad_hooks", ()):
        handle.remove()
    for parameter in parallel.parameters() if getattr(parallel, "_delay_all_reduce_params", None) else ():
        hooks = parameter._backward_hooks or {}
        for key in [key for key, hook in hooks.items() if hook == parallel._delayed_all_reduce_hook]:
            del hooks[key]


def adopt_delayed_gradients(parallel: DistributedDataParallel) -> None:
    """It sums only its own buffer, and by itself moves a gradient there only if that is None."""
    for parameter, view in zip(getattr(parallel, "_delay_all_reduce_params", ()), getattr(parallel, "_delay_grad_views", ())):
        if parameter.grad is not None and parameter.grad.data_ptr() != view.data_ptr():
            parameter.grad = view.copy_(parameter.grad.detach())


def average_local_gradients(parallel: DistributedDataParallel, model: torch.nn.Module,
                            gradients: Sequence[torch.Tensor | None], may_be_local: bool) -> list[torch.Tensor | None]:
    """For all ranks of a new wrapper that finds unused parameters, which sums only the gradients that it has seen made.

    Those that it does sum later come out as they would have. Sparse ones are always among them.
    """
    group, wrapped, means = parallel.process_group, set(parallel._module_parameters), list(gradients)
    absent, dense, sparse = range(3)
    own_kinds = [absent if each is None else sparse if each.is_sparse else dense for each in gradients]
    dist.all_reduce(facts := torch.tensor([may_be_local, *own_kinds], device=parallel.device), dist.ReduceOp.MAX, group)
    may_any_be_local, *kinds = facts.tolist()
    for index, (parameter, own, kind) in enumerate(zip(model.parameters(), gradients, kinds)):
        if may_any_be_local and kind == dense and parameter in wrapped:
            if own is None:
                means[index] = own = torch.zeros_like(parameter, dtype=parameter.grad_dtype)
            if _differs(own := own.detach().to(parameter.device), group):  # To average equal ones would round them.
                dist.all_reduce(mean := own / group.size(), group=group)
                means[index] = mean
    return means


def _differs(tensor: torch.Tensor, group: dist.ProcessGroup) -> bool:
    """Between any two ranks, in any bit."""
    own = tensor.clone(memory_format=torch.contiguous_format).reshape(-1).view(torch.uint8)
    dist.broadcast(firsts := own.clone(), group=group, group_src=0)
    dist.all_reduce(differs := torch.tensor(int(not own.equal(firsts)), device=tensor.device), dist.ReduceOp.MAX, group)
    return bool(differs)
