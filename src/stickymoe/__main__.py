"""Entry point of `python -m stickymoe`."""

from stickymoe.cli.main import main

if __name__ == "__main__":
    main()
