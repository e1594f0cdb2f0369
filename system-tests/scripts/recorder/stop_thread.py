"""Usage: stop_thread.py THREAD_ID. Stops that thread until standard input ends."""
import ctypes
import sys

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
libc = ctypes.CDLL(None, use_errno=True)
for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
    if libc.ptrace(request, int(sys.argv[1]), None, None):
        sys.exit(f"ptrace request={request:#x} failed with errno={ctypes.get_errno()}")
sys.stdin.read()
