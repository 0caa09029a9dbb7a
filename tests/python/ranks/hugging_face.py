"""One rank of a job that trains a tiny GPT-2 with Hugging Face's Trainer."""
import sys

import torch
import torch.distributed as dist
from transformers import GPT2Config, GPT2LMHeadModel, Trainer, TrainingArguments

BACKEND, FOLDER = sys.argv[1:]
dist.init_process_group(BACKEND)  # First, since `ddp_backend` takes only the names that it knows.

torch.manual_seed(dist.get_rank())
model = GPT2LMHeadModel(GPT2Config(vocab_size=16, n_positions=8, n_embd=16, n_layer=1, n_head=2))
counting = [(torch.arange(8) + start) % 16 for start in range(64)]
data = [{"input_ids": tokens, "labels": tokens} for tokens in counting]
trainer = Trainer(model, train_dataset=data, eval_dataset=data, args=TrainingArguments(
    FOLDER, use_cpu=True, max_steps=30, learning_rate=0.02, report_to=[], disable_tqdm=True))
with torch.profiler.profile() as profile:
    trainer.train()
assert trainer.evaluate()["eval_loss"] < 1  # Guessing scores 2.8.
assert sum(event.name == "weft:all_reduce" for event in profile.events()) >= 30

weights = torch.nn.utils.parameters_to_vector(model.parameters()).detach()
of_rank_0 = weights.clone()
dist.broadcast(of_rank_0, 0)
assert weights.equal(of_rank_0)
print("all well")
