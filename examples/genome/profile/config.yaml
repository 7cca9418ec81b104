# For Snakemake 7: `snakemake --profile THIS_FOLDER` runs each rule's shell command as a Tidewater job.
cluster-sync: run_step.py
jobs: 100
