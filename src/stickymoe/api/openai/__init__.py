"""The OpenAI-compatible API: request and response formats over `ChatService`."""
