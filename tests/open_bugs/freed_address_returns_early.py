"""A freed buffer's address is handed out again after about 1 GiB of others. A call on the freed buffer then goes unnoticed.

Promise (P214): the first 4 GiB are handed out in turn. Cause: kRotatedBytes in src/client/address_space.cc.
"""
import fileslib

SIZE = 64 << 20


def test() -> bool:
    with fileslib.Fabric() as fabric, fabric.connect(0) as client:
        addresses = [client.zeros(SIZE, "uint8").ctypes.data for _ in range((3 << 30) // SIZE)]
    print(f"addresses span {(max(addresses) - min(addresses)) >> 20} MiB")
    return addresses != sorted(set(addresses))


fileslib.main(test)
