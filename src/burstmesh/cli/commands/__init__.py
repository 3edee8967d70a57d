"""One module for each command. Each defines a Typer application named `app`."""
