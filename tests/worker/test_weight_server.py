"""A worker that evicts weights must not keep many of them alive in its links' queues."""

from burstmesh.worker.messages import WeightRequest
from burstmesh.worker.weight_server import WeightServer


class StalledLink:
    """Queues messages until the test calls their `on_sent`."""

    def __init__(self):
        self.queued = []

    def send(self, message, payload, on_sent):
        self.queued.append((message.chunk_index, on_sent))


def create_server(buffers):
    server = WeightServer(10, is_evicting=True)
    server.start_epoch(1, buffers)
    return server


def test_stalled_links_queue_at_most_four_distinct_chunks():
    server = create_server(dict.fromkeys(range(10), b"weights"))
    links = [StalledLink() for _ in range(7)]
    for link, index in zip(links, [0, 1, 2, 3, 4, 5, 0], strict=True):
        server.handle_message(link, WeightRequest(1, [index, 9]))
    assert [len(link.queued) for link in links] == [1, 1, 1, 1, 0, 0, 1]

    server.handle_close(links[1])
    links[2].queued.pop()[1]()
    assert [len(link.queued) for link in links[2:]] == [0, 1, 1, 1, 1]


def test_a_request_ends_with_the_eviction_of_its_chunk():
    buffers = dict.fromkeys(range(3), b"weights")
    server, link = create_server(buffers), StalledLink()
    server.handle_message(link, WeightRequest(1, [0, 1]))
    del buffers[1]
    link.queued.pop()[1]()
    buffers[1] = b"weights"
    server.handle_message(link, WeightRequest(1, [2]))
    assert [index for index, _ in link.queued] == [2]
