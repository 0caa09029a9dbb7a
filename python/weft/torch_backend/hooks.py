"""DistributedDataParallel's built-in communication hooks."""

import functools

import torch
import torch.distributed as dist


@functools.cache
def replace_built_in_hooks() -> None:
    """Gives a model over this backend the Python form of FP16_COMPRESS, and changes no other's.

    The built-in one, in C++, asserts that a future holds a TensorList, and one that is completed
    from Python holds a Python object.
    """
    register = torch.nn.parallel.DistributedDataParallel._register_builtin_comm_hook

    @functools.wraps(register)
    def register_for_any_backend(model, comm_hook_type) -> None:
        if comm_hook_type != dist.BuiltinCommHookType.FP16_COMPRESS or not _is_over_weft(model):
            return register(model, comm_hook_type)
        from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook

        model.register_comm_hook(model.process_group, fp16_compress_hook)

    ddp = torch.nn.parallel.DistributedDataParallel
    ddp._register_builtin_comm_hook = register_for_any_backend  # type: ignore[method-assign]


def _is_over_weft(model: torch.nn.parallel.DistributedDataParallel) -> bool:
    if model.device_type != "cpu":
        return False
    try:
        backend = model.process_group._get_backend(torch.device("cpu"))
    except RuntimeError:  # A group that is written in Python may have none.
        return False
    return type(backend).__module__.startswith(f"{__package__}.")
