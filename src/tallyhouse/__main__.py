from tallyhouse.cli import main

main(prog_name="tallyhouse")
