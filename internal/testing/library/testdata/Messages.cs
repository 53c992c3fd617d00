// Uses scans, conditional writes and messages, and prints what it gets.
using System;
using System.Linq;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using RingKV;

static class Program
{
    static byte[] Encode(object text) => Encoding.UTF8.GetBytes(text.ToString());

    static Message ReceiveMessage(Writer writer)
    {
        for (;; Thread.Sleep(1))
        {
            foreach (Message message in writer.TakeMessages()) return message;
        }
    }

    static void Main(string[] arguments)
    {
        using (Client client = Client.Connect(arguments[0], timeoutMilliseconds: 60000))
        using (Writer zone = client.OpenWriter("managed"))
        {
            Task.WaitAll(Enumerable.Range(0, 8).Select(_ => client.UpdateAsync("count/a", item => Encode(item.IsFound ? int.Parse(item.Value.ToString()) + 1 : 1))).ToArray());
            client.Create("count/b", Encode("b")).WaitAndDispose();
            using (Future scan = client.Scan("count/", after: "count/b", limit: 5, isReverse: true)) Console.Write($"{scan.Wait().Single().Value} ");

            foreach (Action passNull in new Action[] { () => client.Create("k", null), () => client.CompareAndSwap("k", 0, 0, null), () => client.Send("{k}", "id", null), () => zone.Put("k", null) })
            {
                try { passNull(); } catch (ArgumentNullException) { continue; }
                throw new Exception("a null value was accepted");
            }

            foreach (string address in new[] { "{carol}", "{dave}" })
            {
                zone.Acquire(address).WaitAndDispose();
                zone.Subscribe(address).WaitAndDispose();
            }
            Task<Item[]> call = client.Call("{carol}", "order", Encode("sword"), new SendOptions { DeduplicationMilliseconds = 60000 }).AsTask();
            Message message = ReceiveMessage(zone);
            zone.Commit(new Batch().Put(message.Address, message.Body).Ack(message, Encode("thanks")).Send("{dave}", Encode("gold"))).WaitAndDispose();
            Console.WriteLine($"{message.ID} {call.Result[0].Value} {Encoding.UTF8.GetString(ReceiveMessage(zone).Body)}");
        }
    }
}
