"""A loopback HTTP proxy that delays each request as a remote object store would."""

import asyncio
import collections
import contextlib
import random
import re
import threading
from collections.abc import Awaitable, Callable, Iterator

MIN_LATENCY_SECONDS = 0.03
MAX_LATENCY_SECONDS = 0.1
READ_BYTES = 1 << 20


@contextlib.contextmanager
def serve_on_free_port(serve_connection: Callable[[asyncio.StreamReader, asyncio.StreamWriter],
                                                  Awaitable[None]]) -> Iterator[int]:
    """Yields the loopback port of a server that runs on another thread."""
    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(
        asyncio.start_server(serve_connection, "127.0.0.1", 0, backlog=1024))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    try:
        yield server.sockets[0].getsockname()[1]
    finally:
        loop.call_soon_threadsafe(server.close)


class LatencyProxy:
    """Delays `tail_fraction` of the requests, of any method, by `tail_seconds` instead.

    Delays are independent. A request is forwarded even if its client has disconnected.
    """

    def __init__(self, store_port: int) -> None:
        self.tail_fraction = 0.0
        self.tail_seconds = 0.0
        self.request_count = 0
        self.tail_counts: collections.Counter[str] = collections.Counter()  # By method.
        self._store_port = store_port

    def serve_requests(self) -> contextlib.AbstractContextManager[int]:
        return serve_on_free_port(self._serve_connection)

    def _draw_delay_seconds(self, method: str) -> float:
        self.request_count += 1
        if random.random() >= self.tail_fraction:
            return random.uniform(MIN_LATENCY_SECONDS, MAX_LATENCY_SECONDS)
        self.tail_counts[method] += 1
        return self.tail_seconds

    async def _serve_connection(self, client_reader: asyncio.StreamReader,
                                client_writer: asyncio.StreamWriter) -> None:
        store_reader, store_writer = await asyncio.open_connection("127.0.0.1", self._store_port)
        replies = asyncio.create_task(copy_stream(store_reader, client_writer))
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                header = await client_reader.readuntil(b"\r\n\r\n")
                length = re.search(rb"\ncontent-length: (\d+)", header, re.IGNORECASE)
                body = await client_reader.readexactly(int(length[1]) if length else 0)
                await asyncio.sleep(self._draw_delay_seconds(header.split()[0].decode()))
                store_writer.writelines([header, body])
                await store_writer.drain()
        store_writer.close()
        await replies


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(READ_BYTES):
            writer.write(data)
            await writer.drain()
