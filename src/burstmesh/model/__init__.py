"""Parameter layout, the stage interface, the engines and Hugging Face conversion."""
