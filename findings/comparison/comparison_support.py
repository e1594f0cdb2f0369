"""Re-exports the support code of ../invariants."""
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parent / "invariants"))
from reset_support import *
