import sys
trials = sys.argv[1:]; del sys.argv[1:]; sys.argv += ["--cores", "1"]
from datapath import *
options = parse_options()
programs = library = options.weft.resolve().parent
compile_rank(programs, "weft_rank", f"-I{ROOT}/include", f"-L{library}", f"-Wl,-rpath,{library}", "-lweft")
for trial in trials:
    cores, *sets = trial.split(",")
    for each in sets: os.environ["X_" + each.split("=")[0]] = each.split("=")[1]
    os.environ["X_PERIOD"] = str(30176 * 2 // int(cores))
    case = Case("dpdk", 256 << 20, int(cores))
    with contextlib.ExitStack() as stack:
        fabric = start_fabric(stack, options, case)
        seconds = time_weft(case, fabric, programs)["shared"]
        logs = [(fabric.directory / n / "log").read_text() for n in ("host0", "plane0")]
        print(trial, f"{seconds*1e3:.1f}", *(re.findall("STAT (.*)", "STAT -\n" + log)[-1] for log in logs), "NOHUGE" * ("NOHUGE" in logs[0]), "VERDICT" * ("verdict" in logs[0]), flush=True)
    for each in sets: del os.environ["X_" + each.split("=")[0]]
