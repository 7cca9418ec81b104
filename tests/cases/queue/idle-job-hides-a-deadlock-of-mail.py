"""As job-that-gave-way-for-mail-needs-the-whole-quota.py, with an idle job that is there from the start. One of the tasks must still give way."""
import os
import runpy
from pathlib import Path

os.environ["FIRST"] = "1"
runpy.run_path(str(Path(__file__).with_name("job-that-gave-way-for-mail-needs-the-whole-quota.py")))
