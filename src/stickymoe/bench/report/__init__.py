"""JSON, text and HTML reports."""
