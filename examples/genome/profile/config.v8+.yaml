# For Snakemake 8 and later, which read this file instead. It needs the plugin in integrations/snakemake.
executor: tidewater
jobs: 100
